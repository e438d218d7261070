package dev.coppice.formats.npy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NpyArrayTest {
  @TempDir Path directory;

  @Test
  void readsWrittenArrays() throws IOException {
    try (var vectors = new NpyWriter(directory.resolve("vectors.npy"), NpyType.FLOAT32, 2, 2);
        var ids = new NpyWriter(directory.resolve("ids.npy"), NpyType.UINT64, 2)) {
      vectors.writeFloats(2, new float[] {3, 4});
      vectors.writeFloats(0, new float[] {1, 2});
      ids.writeLongs(0, new long[] {7, -1});
    }
    float[] rows = new float[4];
    NpyArray.open(directory.resolve("vectors.npy")).readRows(0, 2, rows);
    assertThat(rows).containsExactly(1, 2, 3, 4);
    assertThat(NpyArray.open(directory.resolve("ids.npy")).getLong(1)).isEqualTo(-1);
  }

  @ParameterizedTest
  @CsvSource({
    "1, <f2, False, 003c004000420044",
    "2, >f4, False, 3f800000400000004040000040800000",
    "3, <f4, True, 0000803f000040400000004000008040",
    "1, >f8, True, 3ff0000000000000400800000000000040000000000000004010000000000000",
    "1, |u1, False, 01020304"
  })
  void convertsEveryLayoutToRowMajorFloats(
      int version, String descriptor, String order, String data) throws IOException {
    float[] row = new float[2];
    NpyArray.open(writeFile(version, descriptor, order, "(2, 2)", data)).readRows(1, 1, row);
    assertThat(row).containsExactly(3, 4);
  }

  @ParameterizedTest
  @CsvSource({
    "|i1, fe, -2",
    "|u1, fe, 254",
    "<i2, feff, -2",
    ">i2, fffe, -2",
    ">u2, fffe, 65534",
    ">u4, fffffffe, 4294967294"
  })
  void readsIntegersWithTheirSign(String descriptor, String data, long expected)
      throws IOException {
    NpyArray array = NpyArray.open(writeFile(1, descriptor, "False", "(1,)", data));
    float[] row = new float[1];
    array.readRows(0, 1, row);
    assertThat(array.getLong(0)).isEqualTo(expected);
    assertThat(row).containsExactly((float) expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "1; <f4; (2, 2); truncated",
        "1; <f4; (999999999999999999, 999999999999999999); truncated",
        "1; <c8; (1,); dtype=<c8",
        "1; |u1; (1, 1, 1); shape=[1, 1, 1]",
        "1; |u1; (-1,); key=shape",
        "4; |u1; (1,); version=4"
      })
  void refusesInvalidFile(int version, String descriptor, String shape, String expectedMessage)
      throws IOException {
    Path path = writeFile(version, descriptor, "False", shape, "00000000");
    assertThatIOException()
        .isThrownBy(() -> NpyArray.open(path))
        .withMessageContainingAll(path.toString(), expectedMessage);
  }

  private Path writeFile(int version, String descriptor, String order, String shape, String data)
      throws IOException {
    byte[] text =
        "{'descr': '%s', 'fortran_order': %s, 'shape': %s}\n"
            .formatted(descriptor, order, shape)
            .getBytes(ISO_8859_1);
    byte[] elements = HexFormat.of().parseHex(data);
    int lengthBytes = version == 1 ? 2 : 4;
    ByteBuffer buffer =
        ByteBuffer.allocate(8 + lengthBytes + text.length + elements.length)
            .order(ByteOrder.LITTLE_ENDIAN);
    buffer
        .put("\u0093NUMPY".getBytes(ISO_8859_1))
        .put((byte) version)
        .put((byte) 0)
        .putShort((short) text.length);
    buffer.position(8 + lengthBytes).put(text).put(elements);
    return Files.write(directory.resolve("array.npy"), buffer.array());
  }
}
