package dev.coppice.formats.writer;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.coppice.formats.Json;
import dev.coppice.formats.export.ExportSource;
import dev.coppice.formats.export.JsonLinesChecksum;
import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.payload.Payloads;
import java.io.BufferedWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes one object per line. Ids are strings, and components parse back to the same float32. */
final class JsonLinesEncoder implements PointEncoder {
  private static final String VERSION_PREFIX = "{\"" + JsonLinesChecksum.VERSION_KEY + "\":";

  private final JsonLinesChecksum checksum = new JsonLinesChecksum();
  private final Path path;
  private final BufferedWriter output;
  private boolean hasPoints;
  private boolean hasPayloads;

  JsonLinesEncoder(Path path, ExportSource source) throws IOException {
    this.path = path;
    output = Files.newBufferedWriter(path, WRITE);
    output.write(VERSION_PREFIX + JsonLinesChecksum.VERSION_WITHOUT_PAYLOADS);
    output.write(",\"%s\":\"%s\"".formatted(JsonLinesChecksum.SOURCE_KEY, source.formatText()));
  }

  /** Leaves the line open, because the last one also takes the checksum. */
  @Override
  public void writePoint(long id, float[] vector, byte[] payload) throws IOException {
    output.append(hasPoints ? "}\n{" : ",").append("\"id\":\"").append(Long.toUnsignedString(id));
    output.append("\",\"vector\":").append(Json.MAPPER.writeValueAsString(vector));
    if (payload.length > 0) {
      output.append(",\"" + PayloadLayout.PAYLOAD_NAME + "\":").append(Payloads.toJson(payload));
      hasPayloads = true;
    }
    hasPoints = true;
    checksum.addRow(id, vector, payload);
  }

  @Override
  public void finishFile() throws IOException {
    output.write(",\"" + JsonLinesChecksum.CHECKSUM_KEY + "\":" + checksum.getValue() + "}\n");
    output.close();
    if (hasPayloads) {
      // Release 0.6.0 would drop the payloads of a file of version 1.
      try (var file = new RandomAccessFile(path.toFile(), "rw")) {
        file.seek(VERSION_PREFIX.length());
        file.writeBytes(String.valueOf(JsonLinesChecksum.VERSION));
      }
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
