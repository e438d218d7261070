/**
 * What the leaders of ID shards and cells do for an import by files (docs/protocols/import.md).
 * {@link dev.coppice.server.ingest.ImportService} is the entry point.
 */
@NullMarked
package dev.coppice.server.ingest;

import org.jspecify.annotations.NullMarked;
