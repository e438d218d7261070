package dev.coppice.gateway.message;

import dev.coppice.payload.Payloads;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.StreamWriteFeature;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.core.util.ByteArrayBuilder;

/** The configuration of the streaming JSON parser and generator. */
final class Json {
  private static final int MAX_TOKEN_LENGTH = Payloads.MAX_BYTES;

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          // Python writes NaN and Infinity. They are parsed so that the error can name the point.
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxStringLength(MAX_TOKEN_LENGTH)
                  .maxNameLength(MAX_TOKEN_LENGTH)
                  .build())
          .build();

  private Json() {}

  static JsonParser createParser(InputStream input) {
    return FACTORY.createParser(ObjectReadContext.empty(), input);
  }

  /** Returns the UTF-8 text that {@code writer} generates. */
  static byte[] encode(Consumer<JsonGenerator> writer) {
    var output = new ByteArrayBuilder(2048);
    writeText(writer, output);
    return output.toByteArray();
  }

  /** Like {@link #encode}, for a large text: it is held once, in the generator's small chunks. */
  static ByteBuf encodeInChunks(Consumer<JsonGenerator> writer) {
    var chunks = new ArrayList<byte[]>();
    writeText(
        writer,
        new OutputStream() {
          @Override
          public void write(int value) {
            chunks.add(new byte[] {(byte) value});
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            chunks.add(Arrays.copyOfRange(bytes, offset, offset + length));
          }
        });
    return Unpooled.wrappedBuffer(chunks.toArray(byte[][]::new));
  }

  private static void writeText(Consumer<JsonGenerator> writer, OutputStream output) {
    try (JsonGenerator json = FACTORY.createGenerator(ObjectWriteContext.empty(), output)) {
      writer.accept(json);
    }
  }

  static <T> void writeArray(
      JsonGenerator json, String name, List<T> elements, Consumer<T> writeElement) {
    json.writeArrayPropertyStart(name);
    elements.forEach(writeElement);
    json.writeEndArray();
  }
}
