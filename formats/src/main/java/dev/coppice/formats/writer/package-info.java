/** Writes exports, so that a crash leaves the earlier one or the new one. */
@NullMarked
package dev.coppice.formats.writer;

import org.jspecify.annotations.NullMarked;
