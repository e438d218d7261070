package dev.coppice.bench.workload;

import dev.coppice.bench.Json;
import dev.coppice.bench.data.Points;
import dev.coppice.bench.data.Rows;
import dev.coppice.bench.workload.Manifest.BaseEntry;
import dev.coppice.bench.workload.Manifest.PhaseEntry;
import dev.coppice.formats.OutputFiles;
import dev.coppice.formats.npy.NpyType;
import dev.coppice.formats.npy.NpyWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;

/** Writes a workload directory. The manifest comes last, so an interrupted write is not valid. */
public final class WorkloadWriter {
  private static final int ELEMENTS_PER_CHUNK = 1 << 22;

  private final Path directory;

  /** Lets phases with the same queries share one file. */
  private final Map<Rows, String> queryFiles = new HashMap<>();

  private WorkloadWriter(Path directory) {
    this.directory = directory;
  }

  /**
   * Writes {@code workload} to {@code directory}, which is absent, empty or a workload directory.
   */
  public static void writeWorkload(Workload workload, Path directory) throws IOException {
    Files.createDirectories(directory);
    Path manifestPath = directory.resolve(Manifest.FILE_NAME);
    if (OutputFiles.hasData(manifestPath) && !isWorkloadManifest(manifestPath)) {
      throw new IOException(
          "output_directory=%s has a %s that describes no workload; choose another directory"
              .formatted(directory, Manifest.FILE_NAME));
    }
    if (!Files.deleteIfExists(manifestPath)) {
      try (Stream<Path> files = Files.list(directory)) {
        if (files.anyMatch(file -> file.toString().endsWith(".npy"))) {
          throw new IOException(
              "output_directory=%s has .npy files but no %s; choose another directory"
                  .formatted(directory, Manifest.FILE_NAME));
        }
      }
    }
    var writer = new WorkloadWriter(directory);
    BaseEntry base = writer.writePoints(workload.base(), "base.npy", "base_ids.npy");
    List<@Nullable PhaseEntry> phases = new ArrayList<>();
    for (Phase phase : workload.phases()) {
      phases.add(writer.writePhase(phase, "p" + phases.size()));
    }
    var manifest =
        new Manifest(
            workload.getDimension(),
            workload.k(),
            base,
            phases,
            workload.staleClientCount() == 0 ? null : workload.staleClientCount());
    Files.writeString(
        manifestPath,
        Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(manifest) + "\n");
  }

  /** An export has a manifest of the same name. */
  private static boolean isWorkloadManifest(Path path) {
    try {
      JsonNode manifest = Json.MAPPER.readTree(path);
      return manifest.has("base") && manifest.has("phases");
    } catch (JacksonException _) {
      return false;
    }
  }

  private PhaseEntry writePhase(Phase phase, String prefix) throws IOException {
    String queryFile = queryFiles.get(phase.queries());
    if (queryFile == null) {
      queryFile = prefix + "_queries.npy";
      writeRows(phase.queries(), queryFile);
      queryFiles.put(phase.queries(), queryFile);
    }
    Writes writes = phase.writes();
    if (writes.count() == 0) {
      return new PhaseEntry(
          phase.name(),
          phase.durationSeconds(),
          phase.queryRate(),
          queryFile,
          null,
          null,
          null,
          null,
          null);
    }
    float[] zeros = new float[phase.queries().dimension()];
    var vectors =
        new Rows(
            zeros.length,
            writes.count(),
            row -> Objects.requireNonNullElse(writes.getMutation(row).readVector(), zeros));
    BaseEntry files =
        writePoints(
            new Points(vectors, row -> writes.getMutation(row).id()),
            prefix + "_write_vectors.npy",
            prefix + "_write_ids.npy");
    byte[] operations = new byte[Math.toIntExact(writes.count())];
    for (int row = 0; row < operations.length; row++) {
      operations[row] =
          (byte) (writes.getMutation(row).source() == null ? Manifest.DELETE : Manifest.UPSERT);
    }
    String operationFile = prefix + "_write_ops.npy";
    try (NpyWriter writer = createWriter(operationFile, NpyType.UINT8, operations.length)) {
      writer.writeBytes(0, operations);
    }
    return new PhaseEntry(
        phase.name(),
        phase.durationSeconds(),
        phase.queryRate(),
        queryFile,
        phase.writeRate(),
        files.ids(),
        files.vectors(),
        operationFile,
        phase.movesWrittenCell() ? true : null);
  }

  private BaseEntry writePoints(Points points, String vectorFile, String idFile)
      throws IOException {
    writeRows(points.vectors(), vectorFile);
    try (NpyWriter writer = createWriter(idFile, NpyType.UINT64, points.getCount())) {
      for (long row = 0; row < points.getCount(); row += ELEMENTS_PER_CHUNK) {
        writer.writeLongs(
            row, points.readIds(row, (int) Math.min(ELEMENTS_PER_CHUNK, points.getCount() - row)));
      }
    }
    return new BaseEntry(vectorFile, idFile);
  }

  private void writeRows(Rows rows, String fileName) throws IOException {
    int rowsPerChunk = ELEMENTS_PER_CHUNK / rows.dimension();
    try (NpyWriter writer =
        createWriter(fileName, NpyType.FLOAT32, rows.count(), rows.dimension())) {
      for (long row = 0; row < rows.count(); row += rowsPerChunk) {
        writer.writeFloats(
            row * rows.dimension(),
            rows.readRows(row, (int) Math.min(rowsPerChunk, rows.count() - row)));
      }
    }
  }

  private NpyWriter createWriter(String fileName, NpyType type, long... shape) throws IOException {
    // Unlinking keeps the old contents readable if the workload has mapped that file.
    Files.deleteIfExists(directory.resolve(fileName));
    return new NpyWriter(directory.resolve(fileName), type, shape);
  }
}
