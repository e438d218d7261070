/** Parses Parquet files. */
@NullMarked
package dev.coppice.formats.parquet;

import org.jspecify.annotations.NullMarked;
