/**
 * Internal: groups similar rows into parts, encodes each part, and turns a query into lower bounds
 * on the distances to its rows. {@code journal/scan-proof.md} proves the bounds.
 */
@NullMarked
package dev.coppice.index.part;

import org.jspecify.annotations.NullMarked;
