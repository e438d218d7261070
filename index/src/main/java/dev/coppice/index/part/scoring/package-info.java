/**
 * Internal: turns a query into lower bounds on the distances to the parts of a segment and to their
 * rows. {@code journal/scan-proof.md} proves the bounds.
 */
@NullMarked
package dev.coppice.index.part.scoring;

import org.jspecify.annotations.NullMarked;
