package dev.coppice.formats.writer;

import static java.nio.file.StandardOpenOption.WRITE;

import dev.coppice.formats.Json;
import dev.coppice.formats.input.PayloadLayout;
import dev.coppice.payload.Payloads;
import java.io.BufferedWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.csv.CSVFormat;

/**
 * Writes the columns id, vector and payload, the last two as JSON. A payload thus starts with a
 * brace and has no line break, so a spreadsheet takes none of its text for a formula, number or
 * date.
 */
final class CsvEncoder implements PointEncoder {
  private final CSVFormat format;
  private final BufferedWriter output;

  CsvEncoder(Path path, char delimiter) throws IOException {
    format = CSVFormat.DEFAULT.builder().setDelimiter(delimiter).setRecordSeparator('\n').get();
    output = Files.newBufferedWriter(path, WRITE);
    format.printRecord(output, "id", "vector", PayloadLayout.PAYLOAD_NAME);
  }

  @Override
  public void writePoint(long id, float[] vector, byte[] payload) throws IOException {
    format.printRecord(
        output,
        Long.toUnsignedString(id),
        Json.MAPPER.writeValueAsString(vector),
        Payloads.toJson(payload));
  }

  @Override
  public void finishFile() throws IOException {
    output.close();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
