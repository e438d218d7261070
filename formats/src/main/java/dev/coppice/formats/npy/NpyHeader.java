package dev.coppice.formats.npy;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The header of a .npy file.
 *
 * <pre>
 * 0x93 "NUMPY" | major u8 | minor u8 | length (little-endian; u16 in version 1, u32 in 2 and 3)
 * | Python dictionary literal with the keys descr, fortran_order and shape | elements
 * </pre>
 */
record NpyHeader(
    NpyType type, ByteOrder byteOrder, boolean isColumnMajor, List<Long> shape, int dataOffset) {
  private static final byte[] MAGIC = "\u0093NUMPY".getBytes(ISO_8859_1);
  private static final int VERSION_1_PREFIX_BYTES = 10;
  private static final int MAX_HEADER_BYTES = 1 << 16;
  private static final int ALIGNMENT_BYTES = 64;

  /** Parses the header of a whole file and checks that the file contains all elements. */
  static NpyHeader parse(MemorySegment file) throws IOException {
    ByteBuffer buffer =
        ByteBuffer.wrap(
                file.asSlice(0, Math.min(file.byteSize(), MAX_HEADER_BYTES)).toArray(JAVA_BYTE))
            .order(ByteOrder.LITTLE_ENDIAN);
    if (buffer.limit() < VERSION_1_PREFIX_BYTES + 2
        || !Arrays.equals(buffer.array(), 0, MAGIC.length, MAGIC, 0, MAGIC.length)) {
      throw new NpyFileException("the .npy magic number is missing");
    }
    int version = buffer.get(MAGIC.length);
    if (version < 1 || version > 3) {
      throw new NpyFileException("format version=%d is not 1, 2 or 3".formatted(version));
    }
    buffer.position(MAGIC.length + 2);
    long length =
        version == 1
            ? Short.toUnsignedInt(buffer.getShort())
            : Integer.toUnsignedLong(buffer.getInt());
    if (length > buffer.remaining()) {
      throw new NpyFileException(
          "header length=%d exceeds the limit of %d bytes".formatted(length, buffer.remaining()));
    }
    String dictionary = new String(buffer.array(), buffer.position(), (int) length, ISO_8859_1);
    String descriptor = findValue(dictionary, "descr", "['\"]([^'\"]+)['\"]");
    String code = descriptor.replaceFirst("^[<>|=]", "");
    NpyType type =
        Arrays.stream(NpyType.values())
            .filter(candidate -> candidate.getCode().equals(code))
            .findFirst()
            .orElseThrow(
                () ->
                    new NpyFileException(
                        "dtype=%s is not one of %s"
                            .formatted(descriptor, List.of(NpyType.values()))));
    List<Long> shape =
        Pattern.compile("\\d+")
            .matcher(
                findValue(
                    dictionary, "shape", "\\(((?:\\s*\\d{1,18}L?\\s*(?:,|(?=\\)))){0,64})\\s*\\)"))
            .results()
            .map(result -> Long.parseLong(result.group()))
            .toList();
    int dataOffset = buffer.position() + (int) length;
    // Floating point, so that the product cannot overflow.
    double dataBytes =
        shape.stream().mapToDouble(Long::doubleValue).reduce(type.getByteCount(), (a, b) -> a * b);
    if (dataBytes > file.byteSize() - dataOffset) {
      throw new NpyFileException(
          "the file is truncated: shape=%s needs %.0f data bytes, found %d"
              .formatted(shape, dataBytes, file.byteSize() - dataOffset));
    }
    return new NpyHeader(
        type,
        descriptor.startsWith(">") ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN,
        findValue(dictionary, "fortran_order", "(True|False)").equals("True"),
        shape,
        dataOffset);
  }

  /** Returns the version 1 header of a little-endian, row-major array. */
  static byte[] encode(NpyType type, long... shape) {
    String dictionary =
        "{'descr': '<%s', 'fortran_order': False, 'shape': (%s), }"
            .formatted(
                type.getCode(),
                Arrays.stream(shape).mapToObj(size -> size + ",").collect(Collectors.joining(" ")));
    int padding =
        Math.floorMod(-(VERSION_1_PREFIX_BYTES + dictionary.length() + 1), ALIGNMENT_BYTES);
    byte[] text = (dictionary + " ".repeat(padding) + "\n").getBytes(ISO_8859_1);
    return ByteBuffer.allocate(VERSION_1_PREFIX_BYTES + text.length)
        .order(ByteOrder.LITTLE_ENDIAN)
        .put(MAGIC)
        .put(new byte[] {1, 0})
        .putShort((short) text.length)
        .put(text)
        .array();
  }

  private static String findValue(String dictionary, String key, String valuePattern)
      throws IOException {
    Matcher matcher =
        Pattern.compile("['\"]" + key + "['\"]\\s*:\\s*" + valuePattern).matcher(dictionary);
    if (!matcher.find()) {
      throw new NpyFileException(
          "the header has no supported value for key=%s: %s".formatted(key, dictionary.strip()));
    }
    return matcher.group(1);
  }
}
