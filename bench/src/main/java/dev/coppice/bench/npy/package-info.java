/**
 * Reads ({@link dev.coppice.bench.npy.NpyArray}) and writes ({@link
 * dev.coppice.bench.npy.NpyWriter}) NumPy .npy files.
 */
@NullMarked
package dev.coppice.bench.npy;

import org.jspecify.annotations.NullMarked;
