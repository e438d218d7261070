/**
 * The files that commands read and write. {@link PointReader} opens every input format, and {@link
 * PointWriter} creates exports. Malformed content raises an {@link IllegalArgumentException} whose
 * message names the row or line.
 */
@NullMarked
package dev.coppice.formats;

import org.jspecify.annotations.NullMarked;
