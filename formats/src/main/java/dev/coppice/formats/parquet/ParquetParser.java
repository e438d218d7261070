package dev.coppice.formats.parquet;

import dev.coppice.formats.Json;
import dev.coppice.formats.input.Columns;
import dev.coppice.formats.input.InputFiles;
import dev.coppice.formats.input.IntegerRounding;
import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.formats.input.ReadOptions;
import dev.coppice.formats.input.RowSpool;
import dev.coppice.formats.input.TextValues;
import dev.hardwood.HardwoodContext;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.ParsedFooter;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.schema.ColumnProjection;
import dev.hardwood.schema.FileSchema;
import dev.hardwood.schema.SchemaNode;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Parses a Parquet file whose vectors are one list column, or one column per component. */
public final class ParquetParser {
  /** The heap that decoded pages take grows with the threads, by default one per core. */
  private static final int DECODER_THREAD_COUNT = 4;

  private record Layout(
      @Nullable SchemaNode idField,
      List<SchemaNode> vectorFields,
      List<SchemaNode> fields,
      PayloadLayout payloads) {
    static Layout create(
        @Nullable SchemaNode idField,
        List<SchemaNode> vectorFields,
        List<SchemaNode> fields,
        Columns columns) {
      List<String> usedNames =
          streamPointFields(idField, vectorFields).map(SchemaNode::name).toList();
      List<String> names = fields.stream().map(SchemaNode::name).toList();
      return new Layout(
          idField,
          vectorFields,
          fields,
          new PayloadLayout(
              names, columns, name -> !usedNames.contains(name), /* allowsAbsentNames= */ false));
    }

    private static Stream<SchemaNode> streamPointFields(
        @Nullable SchemaNode idField, List<SchemaNode> vectorFields) {
      return Stream.concat(Stream.ofNullable(idField), vectorFields.stream());
    }

    List<String> listNames() {
      return Stream.concat(
              streamPointFields(idField, vectorFields),
              payloads.streamColumns().mapToObj(fields::get))
          .map(SchemaNode::name)
          .distinct()
          .toList();
    }
  }

  /** The library announces its decoders at level INFO. A level lasts only while its logger does. */
  private static final Logger LIBRARY_LOGGER = Logger.getLogger("dev.hardwood");

  private static final MemorySegment MAGIC = MemorySegment.ofArray(new byte[] {'P', 'A', 'R', '1'});

  static {
    LIBRARY_LOGGER.setLevel(Level.WARNING);
  }

  private ParquetParser() {}

  public static void parseRows(Path path, Columns columns, RowSpool spool) throws IOException {
    ReadOptions options = columns.getOptions();
    var input = new MappedParquetFile(String.valueOf(path.getFileName()), mapContent(path));
    try (HardwoodContext context = createContext(input);
        ParquetFileReader file = ParquetFileReader.open(input, context)) {
      ParquetConcatenation.checkSingleFile(input.getContent(), file.getFileMetaData());
      Layout layout = findLayout(file.getFileSchema().getRootNode().children(), columns);
      checkPandasIndex(
          file.getFileMetaData().keyValueMetadata().getOrDefault("pandas", "{}"), columns);
      checkRepetitionTypes(file.getFileMetaData(), layout);
      ColumnProjection projection = createProjection(file.getFileSchema(), layout);
      var values =
          new ParquetValues(
              layout.payloads().streamColumns().findAny().isEmpty()
                  ? List.of()
                  : ArrowTypes.readLeafTypes(
                      file.getFileMetaData(), file.getFileSchema().getColumnCount()));
      // The footer states the row count.
      spool.allowEmpty();
      try (RowReader rows = ParquetRows.openReader(input, file, context, projection)) {
        for (long rowIndex = 0; rows.hasNext(); rowIndex++) {
          rows.next();
          try {
            parseRow(rows, layout, values, spool, options);
          } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("row %d: %s".formatted(rowIndex, e.getMessage()), e);
          }
        }
      }
    } catch (IllegalArgumentException e) {
      throw e;
    } catch (IOException | RuntimeException e) {
      throw new IllegalArgumentException(
          "cannot read Parquet: " + TextValues.describeRootCause(e), e);
    }
  }

  /** The file and its row reader would otherwise each parse the footer. */
  private static HardwoodContext createContext(MappedParquetFile input) throws IOException {
    ParsedFooter footer = ParsedFooter.readFrom(input);
    return HardwoodContext.builder()
        .threads(DECODER_THREAD_COUNT)
        .metadataSource(_ -> footer)
        .build();
  }

  /** The library takes such a column for optional, and would decode its values as null flags. */
  private static void checkRepetitionTypes(FileMetaData metadata, Layout layout) {
    List<String> names = layout.listNames();
    for (SchemaElement column : metadata.schema()) {
      if (column.isPrimitive()
          && column.repetitionType() == null
          && names.contains(column.name())) {
        throw new IllegalArgumentException(
            ("column %s has no valid repetition_type, as fastparquet writes it with"
                    + " has_nulls='infer'; save the file with has_nulls=True or False")
                .formatted(TextValues.quote(column.name())));
      }
    }
  }

  /** The extension ".gz" is also customary for a file of which only the pages are compressed. */
  private static MemorySegment mapContent(Path path) throws IOException {
    MemorySegment stored = InputFiles.mapFile(path);
    return stored.mismatch(MAGIC) == MAGIC.byteSize() ? stored : InputFiles.mapContent(path);
  }

  private static ColumnProjection createProjection(FileSchema schema, Layout layout) {
    List<String> names = layout.listNames();
    List<String> allNames = schema.getRootNode().children().stream().map(SchemaNode::name).toList();
    for (String name : names) {
      if (allNames.indexOf(name) != allNames.lastIndexOf(name)) {
        throw new IllegalArgumentException(
            "the column name %s is repeated".formatted(TextValues.quote(name)));
      }
    }
    // A projection would take a dot in a name for nesting.
    return names.stream().anyMatch(name -> name.contains("."))
        ? ColumnProjection.all()
        : ColumnProjection.columns(names.toArray(String[]::new));
  }

  private static Layout findLayout(List<SchemaNode> fields, Columns columns) {
    ReadOptions options = columns.getOptions();
    List<String> names = fields.stream().map(SchemaNode::name).toList();
    List<SchemaNode> lists =
        fields.stream()
            .filter(
                field ->
                    ParquetValues.findElement(field) != null && !options.isIgnored(field.name()))
            .filter(
                field ->
                    options.payloads().columns().stream().noneMatch(field.name()::equalsIgnoreCase))
            .toList();
    if (options.vectorColumn() == null && lists.isEmpty()) {
      Columns.Components components = columns.selectComponents(names);
      return Layout.create(
          columns.getIdColumn() == null ? null : fields.get(components.idColumn()),
          components.vectorColumns().stream().map(fields::get).toList(),
          fields,
          columns);
    }
    if (options.vectorColumn() == null && lists.size() > 1) {
      throw new IllegalArgumentException(
          "the columns %s all hold lists; pass --vector-column"
              .formatted(lists.stream().map(SchemaNode::name).toList()));
    }
    SchemaNode vectorField =
        options.vectorColumn() == null
            ? lists.getFirst()
            : fields.get(Columns.findNamed(names, "--vector-column", options.vectorColumn()));
    int idColumn = columns.selectIdBesideList(names, fields.indexOf(vectorField));
    return Layout.create(
        idColumn == Columns.NONE ? null : fields.get(idColumn),
        List.of(vectorField),
        fields,
        columns);
  }

  /** pandas stores an evenly spaced index in the metadata only, and any other as a column. */
  private static void checkPandasIndex(String metadata, Columns columns) {
    for (JsonNode index : Json.MAPPER.readTree(metadata).path("index_columns")) {
      String name = index.isString() ? index.asString() : index.path("name").asString("");
      boolean couldHoldIds = !columns.hasIds() && !columns.getOptions().isIgnored(name);
      if (index.isString() && couldHoldIds) {
        throw new IllegalArgumentException(
            "the pandas index %1$s could hold the ids; pass --id-column %1$s or --ignore-columns %1$s"
                .formatted(Columns.quoteArgument(name)));
      }
      if (index.path("start").asLong(0) != 0 || index.path("step").asLong(1) != 1) {
        if (couldHoldIds) {
          throw new IllegalArgumentException(
              ("the pandas index %s could hold the ids, but is not a column; save the file with"
                   + " index=True, or pass --ids FILE, or --ignore-columns %s to use the row index"
                   + " as the id")
                  .formatted(index, Columns.quoteArgument(name)));
        }
        columns.ignoreColumns(List.of(name));
      }
    }
  }

  private static void parseRow(
      RowReader row, Layout layout, ParquetValues values, RowSpool spool, ReadOptions options)
      throws IOException {
    var vector = new FloatArrayList();
    for (SchemaNode field : layout.vectorFields()) {
      Object value = row.getValue(field.name());
      SchemaNode element = ParquetValues.findElement(field);
      if (element != null && value instanceof PqList list) {
        for (Object component : list.values()) {
          vector.add(parseComponent(field, ParquetValues.applySign(element, component), options));
        }
      } else {
        vector.add(parseComponent(field, ParquetValues.applySign(field, value), options));
      }
    }
    SchemaNode idField = layout.idField();
    spool.addRow(
        idField == null
            ? OptionalLong.empty()
            : OptionalLong.of(
                parseId(ParquetValues.applySign(idField, row.getValue(idField.name())))),
        vector,
        layout
            .payloads()
            .createPayload(
                (column, _) -> {
                  SchemaNode field = layout.fields().get(column);
                  return values.convertToJson(
                      field, row.getValue(field.name()), () -> row.getRawValue(field.name()));
                }));
  }

  private static long parseId(@Nullable Object value) {
    if (value instanceof Float || value instanceof Double) {
      throw new IllegalArgumentException(
          "id=%s is a floating-point number, which may have been rounded; save the ids as integers, or pass --ids FILE with --ignore-columns"
              .formatted(value));
    }
    return TextValues.parseId(String.valueOf(value));
  }

  private static float parseComponent(
      SchemaNode field, @Nullable Object value, ReadOptions options) {
    if (value instanceof Number number) {
      return IntegerRounding.checkComponent(number.floatValue(), number, options);
    }
    throw new IllegalArgumentException(
        "column %s: %s is not a number"
            .formatted(field.name(), TextValues.quote(String.valueOf(value))));
  }
}
