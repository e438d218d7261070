/**
 * Reads the points of a file in any format, or of an export. The entry point is {@link
 * PointSource}. Malformed content raises an {@link IllegalArgumentException} whose message names
 * the row or line.
 */
@NullMarked
package dev.coppice.formats.reader;

import org.jspecify.annotations.NullMarked;
