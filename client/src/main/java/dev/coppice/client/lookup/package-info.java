/**
 * Reads that span ID shards: batch gets, counts and scrolls. {@link
 * dev.coppice.client.lookup.ShardLookups} is the entry point.
 */
@NullMarked
package dev.coppice.client.lookup;

import org.jspecify.annotations.NullMarked;
