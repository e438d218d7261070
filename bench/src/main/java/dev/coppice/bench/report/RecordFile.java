package dev.coppice.bench.report;

import dev.coppice.bench.Json;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;
import org.HdrHistogram.Histogram;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * Stores a {@link RunRecord}. The file is one gzip member, whose CRC-32 covers the line {@code
 * coppice-bench-record 1} (magic and version) and then the record as JSON. A histogram is
 * HdrHistogram's uncompressed encoding in base64.
 */
public final class RecordFile {
  private static final byte[] HEADER =
      "coppice-bench-record 1\n".getBytes(StandardCharsets.US_ASCII);
  private static final JsonMapper MAPPER =
      Json.MAPPER
          .rebuild()
          .addModule(
              new SimpleModule()
                  .addSerializer(Histogram.class, new HistogramSerializer())
                  .addDeserializer(Histogram.class, new HistogramDeserializer()))
          .build();

  private RecordFile() {}

  public static void writeRecord(RunRecord record, Path path) throws IOException {
    try (OutputStream output = new GZIPOutputStream(Files.newOutputStream(path))) {
      output.write(HEADER);
      MAPPER.writeValue(output, record);
    }
  }

  /** Returns whether {@code path} starts as a record does. */
  public static boolean isRecordFile(Path path) throws IOException {
    try (InputStream file = Files.newInputStream(path);
        InputStream input = new GZIPInputStream(file)) {
      return Arrays.equals(input.readNBytes(HEADER.length), HEADER);
    } catch (ZipException | EOFException _) {
      return false;
    }
  }

  public static RunRecord readRecord(Path path) throws IOException {
    try (InputStream file = Files.newInputStream(path)) {
      try (InputStream input = new GZIPInputStream(file)) {
        if (!Arrays.equals(input.readNBytes(HEADER.length), HEADER)) {
          throw new IOException("the magic number or the version differs");
        }
        return MAPPER.readValue(input.readAllBytes(), RunRecord.class);
      } catch (IOException | JacksonException e) {
        throw new IOException(
            "%s is not a valid benchmark record: %s".formatted(path, e.getMessage()), e);
      }
    }
  }

  private static final class HistogramSerializer extends ValueSerializer<Histogram> {
    @Override
    public void serialize(
        Histogram histogram, JsonGenerator generator, SerializationContext context) {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      generator.writeBinary(buffer.array(), 0, histogram.encodeIntoByteBuffer(buffer));
    }
  }

  private static final class HistogramDeserializer extends ValueDeserializer<Histogram> {
    @Override
    public Histogram deserialize(JsonParser parser, DeserializationContext context) {
      return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(parser.getBinaryValue()), 0);
    }
  }
}
