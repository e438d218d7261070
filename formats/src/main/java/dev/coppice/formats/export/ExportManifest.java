package dev.coppice.formats.export;

import dev.coppice.formats.Json;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The file {@code manifest.json} of an export in parts. A part is a .npy export of one ID shard,
 * and counts only once it is listed here.
 *
 * @param startedAt the parts reflect every write that was acknowledged before this time
 * @param parts the durable parts; the export is complete when there are {@code partCount}
 * @param fields the type of each declared field; absent up to release 0.6.0
 */
public record ExportManifest(
    int version,
    String clusterId,
    String startedAt,
    int dimension,
    int partCount,
    List<Part> parts,
    Map<String, String> fields) {
  public static final String FILE_NAME = "manifest.json";
  public static final int VERSION = 1;

  /** The checksums are those of the part's {@link ExportTrailer}, unsigned. */
  public record Part(int index, long pointCount, long vectorChecksum, long idChecksum) {
    public static Part create(int index, long pointCount, ExportTrailer trailer) {
      return new Part(
          index,
          pointCount,
          Integer.toUnsignedLong(trailer.vectorChecksum()),
          Integer.toUnsignedLong(trailer.idChecksum()));
    }
  }

  public static Path getPartPath(Path directory, int index) {
    return directory.resolve(String.format(Locale.ROOT, "part-%05d.npy", index));
  }

  public static ExportManifest read(Path directory) throws IOException {
    Path path = directory.resolve(FILE_NAME);
    if (!Files.exists(path)) {
      throw new IllegalArgumentException(
          "%s is not an export: it has no %s".formatted(directory, FILE_NAME));
    }
    ExportManifest manifest =
        Json.readVersionedFile(path, VERSION, ExportManifest.class, Map.of("fields", Map.of()));
    long validCount =
        manifest.parts.stream()
            .mapToInt(Part::index)
            .filter(index -> index >= 0 && index < manifest.partCount)
            .distinct()
            .count();
    if (validCount != manifest.parts.size()) {
      throw new IllegalArgumentException(path + ": a part index is repeated or out of range");
    }
    return manifest;
  }

  public void write(Path directory) throws IOException {
    Json.writeFile(directory.resolve(FILE_NAME), this);
  }

  public ExportManifest withPart(Part part) {
    return withParts(
        Stream.concat(parts.stream(), Stream.of(part))
            .sorted(Comparator.comparingInt(Part::index))
            .toList());
  }

  public ExportManifest withParts(List<Part> newParts) {
    return new ExportManifest(
        version, clusterId, startedAt, dimension, partCount, newParts, fields);
  }

  public static Map<String, String> formatFields(Fields fields) {
    var types = new TreeMap<String, String>();
    fields.list().forEach(field -> types.put(field.key(), field.type().toString()));
    return types;
  }

  public Fields parseFields() {
    return Fields.of(
        fields.entrySet().stream()
            .map(entry -> new Field(entry.getKey(), FieldType.parse(entry.getValue())))
            .toArray(Field[]::new));
  }

  public long countPoints() {
    return parts.stream().mapToLong(Part::pointCount).sum();
  }
}
