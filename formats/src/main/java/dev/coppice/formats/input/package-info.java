/**
 * What the parsers of all formats share: the options, the rules for columns and values, and
 * matrices.
 */
@NullMarked
package dev.coppice.formats.input;

import org.jspecify.annotations.NullMarked;
