package dev.coppice.formats.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.export.ExportSource;
import dev.coppice.formats.input.ComponentOrder;
import dev.coppice.formats.input.PayloadOptions;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Reads whole files of dimension 3, and checks the outcome. */
public final class PointAssertions {
  public static final ExportSource SOURCE = ExportSource.create(1, null);

  private static final Fields FIELDS =
      Fields.of(
          new Field("count", FieldType.INTEGER),
          new Field("is_new", FieldType.BOOLEAN),
          new Field("time", FieldType.DATETIME));

  private PointAssertions() {}

  public static ReadOptions parseOptions(String text) {
    List<String> arguments = List.of(text.split(" ", 0));
    String idsFile = findValue(arguments, "--ids");
    String ignoredColumns = findValue(arguments, "--ignore-columns");
    String order = findValue(arguments, "--component-order");
    String payloadColumns = findValue(arguments, "--payload-columns");
    String geoColumn = findValue(arguments, "--geo-column");
    return new ReadOptions(
        3,
        null,
        idsFile == null ? null : Path.of(idsFile),
        arguments.contains("--row-ids"),
        findValue(arguments, "--dataset"),
        "train",
        text.contains("-header") ? arguments.contains("--header") : null,
        findValue(arguments, "--id-column"),
        findValue(arguments, "--vector-column"),
        ignoredColumns == null ? List.of() : List.of(ignoredColumns.split(",", -1)),
        arguments.contains("--ignore-other-columns"),
        order == null ? null : ComponentOrder.valueOf(order.toUpperCase(Locale.ROOT)),
        arguments.contains("--round-integers"),
        new PayloadOptions(
            payloadColumns == null ? List.of() : List.of(payloadColumns.split(",", -1)),
            geoColumn == null ? List.of() : List.of(PayloadOptions.GeoColumn.parse(geoColumn)),
            arguments.contains("--store-other-columns"),
            FIELDS));
  }

  public static PointBatch read(Path path, ReadOptions options) throws IOException {
    return readFrom(path, options, 0);
  }

  public static PointBatch readFrom(Path path, ReadOptions options, long firstRow)
      throws IOException {
    var ids = new LongArrayList();
    var vectors = new FloatArrayList();
    var payloads = new ArrayList<byte[]>();
    try (PointSource source = PointSource.open(path, options)) {
      source.forEachBatch(
          firstRow,
          batch -> {
            ids.addElements(ids.size(), batch.ids());
            vectors.addElements(vectors.size(), batch.vectors());
            IntStream.range(0, batch.ids().length)
                .forEach(row -> payloads.add(batch.getPayload(row)));
          });
    }
    return new PointBatch(ids.toLongArray(), vectors.toFloatArray(), payloads);
  }

  public static void assertPoints(PointBatch actual, long[] expectedIds, float[] expectedVectors) {
    assertThat(actual.ids()).isEqualTo(expectedIds);
    assertThat(actual.vectors()).isEqualTo(expectedVectors);
  }

  public static void assertRejected(Path path, ReadOptions options, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(path, options))
        .withMessageStartingWith(path.toString())
        .withMessageContaining(expectedMessage);
  }

  private static String findValue(List<String> arguments, String option) {
    return arguments.contains(option)
        ? arguments.get(arguments.indexOf(option) + 1).replace("'", "")
        : null;
  }
}
