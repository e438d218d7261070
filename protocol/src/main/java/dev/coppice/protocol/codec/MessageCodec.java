package dev.coppice.protocol.codec;

import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.schema.Added;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Encodes envelopes. Thread-safe. The tag of a message does not depend on the other roots, so a
 * client and a node agree on the messages that both know.
 *
 * <pre>
 * i64 requestId | u8 isReply | i64 clusterId | i32 load | i64 historyId | i32 tag | the message
 * </pre>
 */
public final class MessageCodec {
  /** Bounds the heap that one message can take, since a one-byte element decodes to an object. */
  private static final int MAX_LIST_ELEMENT_COUNT = 1 << 21;

  private static final int TAG_OFFSET = 3 * Long.BYTES + 1 + Integer.BYTES;

  private final UnionCodec messages = new UnionCodec("message");

  private MessageCodec(List<Class<? extends Message>> sealedRoots) {
    var builder = new CodecBuilder();
    sealedRoots.forEach(root -> builder.addAlternatives(messages, root));
  }

  /** Derives a codec for the records below {@code sealedRoots}, as {@link RecordCodec#of} does. */
  public static MessageCodec of(List<Class<? extends Message>> sealedRoots) {
    return new MessageCodec(sealedRoots);
  }

  public byte[] encode(Envelope envelope) {
    ByteBuf output = Unpooled.buffer();
    write(envelope, output);
    return ByteBufUtil.getBytes(output);
  }

  /** Decodes all of {@code bytes}, as {@link #read} does. */
  public Envelope decode(byte[] bytes) {
    return read(Unpooled.wrappedBuffer(bytes));
  }

  /** Appends {@code envelope} to {@code buffer}, which must not be a composite buffer. */
  public void write(Envelope envelope, ByteBuf buffer) {
    var output = new Output(buffer);
    output.writeLong(envelope.requestId());
    output.writeBoolean(envelope.isReply());
    output.writeLong(envelope.clusterId());
    output.writeInt(envelope.load());
    output.writeLong(envelope.historyIdOrMillis());
    messages.write(envelope.message(), output, 0);
    output.finish();
  }

  /**
   * Consumes all of {@code frame}. {@link Added} components and list elements that this release
   * does not know are skipped. Any other unknown tag makes the message an {@link
   * UnsupportedMessage}.
   *
   * @throws MalformedDataException unless it is exactly one valid envelope
   */
  public Envelope read(ByteBuf frame) {
    var input = new Input(frame, MAX_LIST_ELEMENT_COUNT, true);
    long requestId = input.readLong();
    boolean isReply = input.readBoolean();
    long clusterId = input.readLong();
    int load = input.readInt();
    long historyIdOrMillis = input.readLong();
    Message message = readMessage(input);
    frame.skipBytes(frame.readableBytes());
    return new Envelope(requestId, isReply, clusterId, load, historyIdOrMillis, message);
  }

  /** Returns the class of the message in {@code frame}, or null if it has no known one. */
  public @Nullable Class<?> peekMessageType(ByteBuf frame) {
    return frame.readableBytes() < TAG_OFFSET + Integer.BYTES
        ? null
        : messages.findType(frame.getIntLE(frame.readerIndex() + TAG_OFFSET));
  }

  /** Returns the request id of a {@code frame} that has a message type. */
  public static long peekRequestId(ByteBuf frame) {
    return frame.getLongLE(frame.readerIndex());
  }

  private Message readMessage(Input input) {
    try {
      var message = (Message) messages.read(input, 0);
      input.checkConsumed();
      return message;
    } catch (UnknownTagException unknown) {
      return new UnsupportedMessage(String.valueOf(unknown.getMessage()));
    }
  }
}
