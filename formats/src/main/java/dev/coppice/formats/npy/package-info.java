/**
 * Reads ({@link dev.coppice.formats.npy.NpyArray}) and writes ({@link
 * dev.coppice.formats.npy.NpyWriter}) NumPy .npy files.
 */
@NullMarked
package dev.coppice.formats.npy;

import org.jspecify.annotations.NullMarked;
