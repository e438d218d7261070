package dev.coppice.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the decoder, on damaged streams in random reads, with a parser of the whole stream. */
class FrameDecoderFuzzTest {
  private static final int SEED_COUNT = Integer.getInteger("fuzz.seedCount", 2000);
  private static final int MAX_FRAME_BYTES = 150_000;

  private record Result(List<ByteBuffer> frames, boolean isTooLarge) {}

  @Test
  void resultDoesNotDependOnHowTheStreamIsSplit() {
    int tooLargeCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var random = new SplittableRandom(seed);
      byte[] stream = generateStream(random);
      Result expected = parseStream(stream);
      var budget = new MemoryBudget(MAX_FRAME_BYTES);
      assertThat(decodeInRandomReads(stream, budget, random))
          .as("seed %d", seed)
          .isEqualTo(expected);
      assertThat(budget.tryAcquire(MAX_FRAME_BYTES)).as("budget released, seed %d", seed).isTrue();
      tooLargeCount += expected.isTooLarge ? 1 : 0;
    }
    assertThat(tooLargeCount).isStrictlyBetween(SEED_COUNT / 20, SEED_COUNT / 2);
  }

  private static byte[] generateStream(SplittableRandom random) {
    ByteBuf stream = Unpooled.buffer();
    for (int count = random.nextInt(8); count >= 0; count--) {
      var frame =
          new byte
              [random.nextInt(16) == 0
                  ? MAX_FRAME_BYTES + 1 - random.nextInt(3)
                  : random.nextInt(1 << random.nextInt(17))];
      random.nextBytes(frame);
      int bitFlip = random.nextInt(16) == 0 ? 1 << random.nextInt(Integer.SIZE) : 0;
      stream.writeIntLE(frame.length ^ bitFlip).writeBytes(frame);
    }
    int length = stream.readableBytes();
    return ByteBufUtil.getBytes(stream, 0, random.nextBoolean() ? length : random.nextInt(length));
  }

  private static Result parseStream(byte[] stream) {
    ByteBuffer input = ByteBuffer.wrap(stream).order(ByteOrder.LITTLE_ENDIAN);
    var frames = new ArrayList<ByteBuffer>();
    while (input.remaining() >= Integer.BYTES) {
      long length = Integer.toUnsignedLong(input.getInt());
      if (length > MAX_FRAME_BYTES || length > input.remaining()) {
        return new Result(frames, length > MAX_FRAME_BYTES);
      }
      frames.add(input.slice(input.position(), (int) length));
      input.position(input.position() + (int) length);
    }
    return new Result(frames, false);
  }

  private static Result decodeInRandomReads(
      byte[] stream, MemoryBudget budget, SplittableRandom random) {
    var decoder = new FrameDecoder(0);
    decoder.setLimits(MAX_FRAME_BYTES, budget);
    var frames = new ArrayList<ByteBuffer>();
    try {
      for (int offset = 0; offset < stream.length; ) {
        int length = Math.min(stream.length - offset, 1 + random.nextInt(1 << random.nextInt(18)));
        ByteBuf input = Unpooled.wrappedBuffer(stream, offset, length);
        for (ByteBuf frame; (frame = decoder.readFrame(input)) != null; ) {
          frames.add(ByteBuffer.wrap(ByteBufUtil.getBytes(frame)));
        }
        assertThat(input.isReadable()).isFalse();
        offset += length;
      }
      return new Result(frames, false);
    } catch (CoppiceException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.TOO_LARGE);
      return new Result(frames, true);
    } finally {
      decoder.discardPartialFrame();
    }
  }
}
