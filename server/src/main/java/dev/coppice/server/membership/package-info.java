/**
 * How a node founds or joins a cluster, proves that its disk is current, and reports to the
 * directory.
 */
@NullMarked
package dev.coppice.server.membership;

import org.jspecify.annotations.NullMarked;
