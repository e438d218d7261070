package dev.coppice.index.column;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * The positions of a column's regions, in chunks. An <em>entry</em> is one value of one row, with a
 * key of two words. A text is its length in bytes and then its UTF-8, padded to whole words.
 *
 * <pre>
 * header  2 chunks: entryCount, hasCodes, textChunkCount, the type's name as a text, the key as a text
 * leaves  3 chunks for each 64 entries: the high words of their keys, the low words, their rows
 * codes   for each 64 rows, 1 chunk with the positions of their entries, or for locations 2 chunks
 *         with their keys; {@link #ABSENT} for a row without a value
 * texts   each distinct keyword
 * </pre>
 *
 * <p>Entries ascend by key, which is the value's {@link dev.coppice.payload.SortKey}, or a
 * keyword's hash and the word offset of its text. The key of a location is its two {@link
 * #quantizeDegrees quantized} coordinates, and its entries are in the order of a k-d tree. A short
 * last leaf repeats its last entry.
 *
 * @param hasCodes false if a row has several values, or if few rows have one
 */
record ColumnLayout(
    Field field,
    int rowCount,
    int entryCount,
    boolean hasCodes,
    int textChunkCount,
    int firstChunk) {
  static final int ABSENT = Integer.MIN_VALUE;

  /** The {@code entryCount} of an {@link OmittedColumn}, which has only a header. */
  static final int OMITTED = -1;

  private static final int HEADER_CHUNK_COUNT = 2;
  private static final int CHUNKS_PER_LEAF = 3;
  private static final int TYPE_INDEX = 3;

  static ColumnLayout read(Chunks chunks, int firstChunk, int rowCount) {
    int[] header =
        Arrays.copyOf(
            chunks.read(firstChunk, new int[Chunks.SIZE]), HEADER_CHUNK_COUNT * Chunks.SIZE);
    System.arraycopy(
        chunks.read(firstChunk + 1, new int[Chunks.SIZE]), 0, header, Chunks.SIZE, Chunks.SIZE);
    String type = decodeText(header, TYPE_INDEX);
    String key = decodeText(header, TYPE_INDEX + encodeText(type).length);
    return new ColumnLayout(
        new Field(key, FieldType.parse(type)),
        rowCount,
        header[0],
        header[1] != 0,
        header[2],
        firstChunk);
  }

  void writeHeader(int[] target) {
    target[0] = entryCount;
    target[1] = hasCodes ? 1 : 0;
    target[2] = textChunkCount;
    int[] type = encodeText(field.type().toString());
    int[] key = encodeText(field.key());
    System.arraycopy(type, 0, target, TYPE_INDEX, type.length);
    System.arraycopy(key, 0, target, TYPE_INDEX + type.length, key.length);
  }

  boolean isGeo() {
    return field.type() == FieldType.GEO;
  }

  int getLeafCount() {
    return Math.ceilDiv(Math.max(0, entryCount), Chunks.SIZE);
  }

  /** Returns the chunk with the high words of a leaf. Those with the low words and rows follow. */
  int getLeafChunk(int leaf) {
    return firstChunk + HEADER_CHUNK_COUNT + CHUNKS_PER_LEAF * leaf;
  }

  /** Returns the number of groups of 64 rows that have codes. */
  int getCodeWordCount() {
    return hasCodes ? Math.ceilDiv(rowCount, Chunks.SIZE) : 0;
  }

  /** Returns the first chunk with the codes of the rows from {@code 64 * word}. */
  int getCodeChunk(int word) {
    return getLeafChunk(getLeafCount()) + (isGeo() ? 2 : 1) * word;
  }

  int getTextChunk() {
    return getCodeChunk(getCodeWordCount());
  }

  int getEndChunk() {
    return getTextChunk() + textChunkCount;
  }

  /**
   * Rounds down to units of 10^-7 degrees, which are about 1 cm. The result never decreases with
   * the argument.
   */
  static int quantizeDegrees(double degrees) {
    return (int) Math.floor(degrees * 1e7);
  }

  static long joinWords(int high, int low) {
    return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
  }

  static int[] encodeText(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    int[] words = new int[1 + Math.ceilDiv(bytes.length, Integer.BYTES)];
    words[0] = bytes.length;
    for (int index = 0; index < bytes.length; index++) {
      words[1 + index / Integer.BYTES] |=
          (bytes[index] & 0xFF) << (Byte.SIZE * (index % Integer.BYTES));
    }
    return words;
  }

  static int hashText(String text) {
    var checksum = new CRC32C();
    checksum.update(text.getBytes(UTF_8));
    return (int) checksum.getValue();
  }

  private static String decodeText(int[] words, int index) {
    ByteBuffer bytes = ByteBuffer.allocate(words.length * Integer.BYTES).order(LITTLE_ENDIAN);
    bytes.asIntBuffer().put(words);
    return new String(bytes.array(), (index + 1) * Integer.BYTES, words[index], UTF_8);
  }
}
