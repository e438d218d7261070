/** Parses delimited text. */
@NullMarked
package dev.coppice.formats.csv;

import org.jspecify.annotations.NullMarked;
