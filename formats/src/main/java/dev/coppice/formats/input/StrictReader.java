package dev.coppice.formats.input;

import java.io.CharConversionException;
import java.io.IOException;
import java.io.InputStream;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;

/**
 * Decodes text, and throws a {@link CharConversionException} with the line of the first invalid
 * byte. An {@link java.io.InputStreamReader} discards the characters before that byte, so it cannot
 * tell the line.
 */
final class StrictReader extends Reader {
  private static final int BUFFER_SIZE = 1 << 13;

  private final InputStream input;
  private final CharsetDecoder decoder;
  private final ByteBuffer bytes = ByteBuffer.allocate(BUFFER_SIZE).flip();
  private final CharBuffer characters = CharBuffer.allocate(BUFFER_SIZE).flip();
  private long lineNumber = 1;
  private char lastCharacter;
  private boolean isAtEnd;

  StrictReader(InputStream input, Charset charset) {
    this.input = input;
    decoder = charset.newDecoder();
  }

  @Override
  public int read(char[] target, int offset, int length) throws IOException {
    while (!characters.hasRemaining()) {
      if (isAtEnd) {
        return -1;
      }
      decodeBytes();
    }
    int count = Math.min(length, characters.remaining());
    characters.get(target, offset, count);
    return count;
  }

  @Override
  public void close() throws IOException {
    input.close();
  }

  private void decodeBytes() throws IOException {
    bytes.compact();
    int byteCount = input.read(bytes.array(), bytes.position(), bytes.remaining());
    isAtEnd = byteCount < 0;
    bytes.limit(bytes.position() + Math.max(0, byteCount)).rewind();
    CoderResult result = decoder.decode(bytes, characters.clear(), isAtEnd);
    characters.flip();
    for (int index = 0; index < characters.limit(); index++) {
      char character = characters.get(index);
      if (character == '\r' || (character == '\n' && lastCharacter != '\r')) {
        lineNumber++;
      }
      lastCharacter = character;
    }
    if (result.isError()) {
      throw new CharConversionException(
          ("line %d: the byte 0x%02X is not valid %s; save the file in the encoding UTF-8, which"
                  + " spreadsheets call 'CSV UTF-8'")
              .formatted(lineNumber, bytes.get(), decoder.charset()));
    }
  }
}
