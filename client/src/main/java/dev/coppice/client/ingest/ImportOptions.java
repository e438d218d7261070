package dev.coppice.client.ingest;

import dev.coppice.protocol.message.Limits;
import java.time.Duration;

/**
 * How an importer takes part in an import by files.
 *
 * @param key identifies the input, and its division among the importers. An importer joins a
 *     running import with the same key, so it must then add the same rows in the same order.
 * @param importerIndex from 0 to below {@code importerCount}. If two importers have a row of one
 *     id, either may win.
 * @param resumeTimeout the import is aborted if an unfinished importer is not running for this
 *     long. Until then the collection refuses writes, and a restarted importer can resume.
 */
public record ImportOptions(
    long key, int importerIndex, int importerCount, Duration resumeTimeout) {
  public static final Duration DEFAULT_RESUME_TIMEOUT = Duration.ofSeconds(60);

  public ImportOptions {
    Limits.checkImporter(importerIndex, importerCount, resumeTimeout.toMillis());
  }

  /** Returns the options of an import that has one importer. */
  public static ImportOptions create(long key) {
    return new ImportOptions(key, 0, 1, DEFAULT_RESUME_TIMEOUT);
  }
}
