/**
 * Internal: the containers of rows (segment files and write buffers) and their deletion bitmaps.
 */
@NullMarked
package dev.coppice.index.segment;

import org.jspecify.annotations.NullMarked;
