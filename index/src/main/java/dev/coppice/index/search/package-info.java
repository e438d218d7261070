/**
 * Exact search of a store's snapshots. {@link dev.coppice.index.search.Searcher} is the entry
 * point.
 */
@NullMarked
package dev.coppice.index.search;

import org.jspecify.annotations.NullMarked;
