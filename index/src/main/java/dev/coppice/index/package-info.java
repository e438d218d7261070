/**
 * Point storage and exact search within one replica. {@link dev.coppice.index.PointStore} holds the
 * rows, and {@link dev.coppice.index.search.Searcher} scans its snapshots. The package starts no
 * thread and does no I/O except through {@link dev.coppice.index.SegmentStorage}.
 */
@NullMarked
package dev.coppice.index;

import org.jspecify.annotations.NullMarked;
