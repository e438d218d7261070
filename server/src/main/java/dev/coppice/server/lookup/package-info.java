/**
 * Reads of ID shards: gets, scrolls, counts and exports. {@link
 * dev.coppice.server.lookup.ShardReader} is the entry point.
 */
@NullMarked
package dev.coppice.server.lookup;

import org.jspecify.annotations.NullMarked;
