/**
 * Decides which queries a node accepts, and computes the load that it reports to clients. {@link
 * dev.coppice.server.query.admission.Admission} is the entry point.
 */
@NullMarked
package dev.coppice.server.query.admission;

import org.jspecify.annotations.NullMarked;
