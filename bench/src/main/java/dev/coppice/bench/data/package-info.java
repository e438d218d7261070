/**
 * Random-access vectors: the synthetic families, and existing data in .npy files. The entry point
 * is {@link dev.coppice.bench.data.Dataset}.
 */
@NullMarked
package dev.coppice.bench.data;

import org.jspecify.annotations.NullMarked;
