/**
 * The importer's side of an import by files (docs/protocols/import.md). Applications use it through
 * {@code BulkImporter}.
 */
@NullMarked
package dev.coppice.client.ingest;

import org.jspecify.annotations.NullMarked;
