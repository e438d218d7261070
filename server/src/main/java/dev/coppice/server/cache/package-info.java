/**
 * Caches: copies of hot cells in memory, which answer scans and are no members of the cells' Raft
 * groups. Start at {@link dev.coppice.server.cache.CacheManager}, and see docs/protocols/cache.md.
 */
@NullMarked
package dev.coppice.server.cache;

import org.jspecify.annotations.NullMarked;
