package dev.coppice.bench.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The contents of manifest.json before validation. Paths are relative to its directory. */
record Manifest(
    @Nullable Integer dimension,
    @Nullable Integer k,
    @Nullable BaseEntry base,
    @Nullable List<@Nullable PhaseEntry> phases,
    @Nullable Integer staleClientCount) {
  static final String FILE_NAME = "manifest.json";
  static final int UPSERT = 0;
  static final int DELETE = 1;

  record BaseEntry(@Nullable String vectors, @Nullable String ids) {}

  record PhaseEntry(
      @Nullable String name,
      @Nullable Double durationS,
      @Nullable Double queryRate,
      @Nullable String queries,
      @Nullable Double writeRate,
      @Nullable String writeIds,
      @Nullable String writeVectors,
      @Nullable String writeOps,
      @Nullable Boolean moveWrittenCell) {}
}
