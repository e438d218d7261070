package dev.coppice.index.column;

import static dev.coppice.index.column.ColumnLayout.joinWords;
import static dev.coppice.index.column.ColumnLayout.quantizeDegrees;

import dev.coppice.index.part.SortKeys;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldReader;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.FieldValues;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.objects.Object2LongOpenHashMap;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;

/** Encodes the values of one field as {@link ColumnLayout} describes. */
public final class ColumnBuilder {
  /** With fewer entries than one in this many rows, reading all of them beats reading codes. */
  private static final int MAX_ROWS_PER_ENTRY_WITH_CODES = 64;

  /** The heap for all columns of one segment while they are built. The largest ones give way. */
  private static final long MAX_HEAP_BYTES =
      Math.min(128 << 20, Runtime.getRuntime().maxMemory() / 16);

  // Estimates of that heap, with the copies that growing, sorting and encoding make.
  private static final int ENTRY_BYTES = 36;
  private static final int KEYWORD_BYTES = 96;
  private static final int TEXT_WORD_BYTES = 16;

  /** Reached by an array of distinct keywords of one character. */
  private static final int MAX_BYTES_PER_PAYLOAD_BYTE = 44;

  private final Field field;
  private final int rowCount;
  private LongArrayList entryKeys = new LongArrayList();
  private IntArrayList entryRows = new IntArrayList();
  private IntArrayList texts = new IntArrayList();
  private Object2LongOpenHashMap<String> keysByKeyword = new Object2LongOpenHashMap<>();
  private boolean isMultiValued;
  private boolean isOmitted;

  private ColumnBuilder(Field field, int rowCount) {
    this.field = field;
    this.rowCount = rowCount;
  }

  /** Returns the encoded column of each field. It parses each payload once. */
  public static List<int[]> encodeColumns(
      List<Field> fields, int rowCount, IntFunction<byte[]> readPayload) {
    List<ColumnBuilder> builders =
        fields.stream().map(field -> new ColumnBuilder(field, rowCount)).toList();
    var reader = new FieldReader(fields);
    int omittedCount = 0;
    for (int row = 0; row < rowCount && omittedCount < fields.size(); row++) {
      reader.read(readPayload.apply(row));
      long heapBytes = 0;
      for (int index = 0; index < builders.size(); index++) {
        builders.get(index).addValues(row, reader.getValues(index));
        heapBytes += builders.get(index).estimateHeapBytes();
      }
      if (heapBytes > MAX_HEAP_BYTES) {
        Collections.max(builders, Comparator.comparingLong(ColumnBuilder::estimateHeapBytes))
            .omitColumn();
        omittedCount++;
      }
    }
    return builders.stream().map(ColumnBuilder::encode).toList();
  }

  /** Returns an upper bound on the heap that the encoding of one column takes. */
  public static long estimateMaxHeapBytes(int rowCount, long payloadBytes) {
    return Math.min(MAX_HEAP_BYTES, MAX_BYTES_PER_PAYLOAD_BYTE * payloadBytes)
        + 2L * Integer.BYTES * (rowCount + 16 * Chunks.SIZE);
  }

  private long estimateHeapBytes() {
    return (long) ENTRY_BYTES * entryKeys.size()
        + (long) KEYWORD_BYTES * keysByKeyword.size()
        + (long) TEXT_WORD_BYTES * texts.size();
  }

  private void omitColumn() {
    isOmitted = true;
    entryKeys = new LongArrayList();
    entryRows = new IntArrayList();
    texts = new IntArrayList();
    keysByKeyword = new Object2LongOpenHashMap<>();
  }

  private void addValues(int row, FieldValues values) {
    if (isOmitted) {
      return;
    }
    int step = field.type() == FieldType.GEO ? 2 : 1;
    isMultiValued |= values.getEntryCount() > step;
    for (int index = 0; index < values.getEntryCount(); index += step) {
      entryRows.add(row);
      entryKeys.add(
          switch (field.type()) {
            case GEO ->
                joinWords(
                    quantizeDegrees(values.getDouble(index)),
                    quantizeDegrees(values.getDouble(index + 1)));
            case KEYWORD ->
                keysByKeyword.computeIfAbsent(
                    values.getKeywords().get(index), (String keyword) -> addText(keyword));
            case INTEGER, FLOAT, BOOLEAN, DATETIME -> values.getKey(index);
          });
    }
  }

  private long addText(String keyword) {
    int offset = texts.size();
    texts.addElements(offset, ColumnLayout.encodeText(keyword));
    return joinWords(ColumnLayout.hashText(keyword), offset);
  }

  private int[] encode() {
    int entryCount = entryKeys.size();
    boolean hasCodes = !isMultiValued && entryCount > rowCount / MAX_ROWS_PER_ENTRY_WITH_CODES;
    var layout =
        new ColumnLayout(
            field,
            rowCount,
            isOmitted ? ColumnLayout.OMITTED : entryCount,
            hasCodes,
            Math.ceilDiv(texts.size(), Chunks.SIZE),
            0);
    long[] keys = entryKeys.elements();
    int[] order = new int[entryCount];
    Arrays.setAll(order, index -> index);
    if (layout.isGeo()) {
      sortAsTree(order, keys, new long[entryCount], 0, entryCount);
    } else {
      LongArrays.radixSortIndirect(order, keys, 0, entryCount, /* stable= */ true);
    }
    int[] words = new int[Math.multiplyExact(layout.getEndChunk(), Chunks.SIZE)];
    layout.writeHeader(words);
    Arrays.fill(
        words,
        layout.getCodeChunk(0) * Chunks.SIZE,
        layout.getTextChunk() * Chunks.SIZE,
        ColumnLayout.ABSENT);
    for (int slot = 0; slot < layout.getLeafCount() * Chunks.SIZE; slot++) {
      int position = Math.min(slot, entryCount - 1);
      long key = keys[order[position]];
      int row = entryRows.getInt(order[position]);
      int index = layout.getLeafChunk(slot / Chunks.SIZE) * Chunks.SIZE + slot % Chunks.SIZE;
      writeKey(words, index, key);
      words[index + 2 * Chunks.SIZE] = row;
      int codeIndex = layout.getCodeChunk(row / Chunks.SIZE) * Chunks.SIZE + row % Chunks.SIZE;
      if (hasCodes && layout.isGeo()) {
        writeKey(words, codeIndex, key);
      } else if (hasCodes) {
        words[codeIndex] = position;
      }
    }
    texts.getElements(0, words, layout.getTextChunk() * Chunks.SIZE, texts.size());
    return words;
  }

  private static void writeKey(int[] words, int index, long key) {
    words[index] = (int) (key >> Integer.SIZE);
    words[index + Chunks.SIZE] = (int) key;
  }

  /** Divides locations along their wider coordinate, between whole leaves and groups of leaves. */
  private static void sortAsTree(int[] order, long[] keys, long[] scratch, int from, int to) {
    if (to - from <= Chunks.SIZE) {
      return;
    }
    var bounds = new BoxList(1);
    for (int index = from; index < to; index++) {
      bounds.include(0, (int) (keys[order[index]] >> Integer.SIZE), (int) keys[order[index]]);
    }
    int shift = bounds.isTallerThanWide(0) ? Integer.SIZE : 0;
    for (int index = from; index < to; index++) {
      scratch[index] = joinWords((int) (keys[order[index]] >> shift), order[index]);
    }
    int groupSize = Column.LEAVES_PER_GROUP * Chunks.SIZE;
    int unit = to - from > groupSize ? groupSize : Chunks.SIZE;
    int middle = from + Math.ceilDiv(to - from, unit) / 2 * unit;
    SortKeys.partitionAt(scratch, from, to, middle);
    for (int index = from; index < to; index++) {
      order[index] = (int) scratch[index];
    }
    sortAsTree(order, keys, scratch, from, middle);
    sortAsTree(order, keys, scratch, middle, to);
  }
}
