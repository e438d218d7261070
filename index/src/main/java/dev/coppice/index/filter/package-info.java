/**
 * Finds the rows of a segment or write buffer that match a filter, 64 rows to a word. Start at
 * {@link dev.coppice.index.filter.FilterPlan}.
 */
@NullMarked
package dev.coppice.index.filter;

import org.jspecify.annotations.NullMarked;
