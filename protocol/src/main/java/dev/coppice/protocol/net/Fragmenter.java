package dev.coppice.protocol.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.message.ClientMessage.Fragment;
import dev.coppice.protocol.runtime.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends and reassembles the envelopes of one session that exceed a frame. Fragments leave as the
 * socket takes them, so that other envelopes, such as pings, pass between them.
 */
final class Fragmenter {
  private static final Logger LOGGER = LoggerFactory.getLogger(Fragmenter.class);
  private static final int FRAGMENT_BYTES = 256 << 10;
  private static final int MAX_SOCKET_BACKLOG_BYTES = 2 << 20;
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  private final Session session;
  private final Deque<byte[]> outgoingEnvelopes = new ArrayDeque<>(0);
  private int sendOffset;
  private long unsentBytes;
  private byte @Nullable [] incomingEnvelope;
  private int receiveOffset;

  Fragmenter(Session session) {
    this.session = session;
  }

  /** Returns the account of all envelopes that the node is sending or receiving in fragments. */
  private MemoryBudget getBudget() {
    return session.transport.getBudgets().fragments();
  }

  long getUnsentBytes() {
    return unsentBytes;
  }

  /** Queues a copy of the encoded envelope, or returns false if it exceeds the budget. */
  boolean trySend(ByteBuf encodedEnvelope) {
    if (!getBudget().tryAcquire(encodedEnvelope.readableBytes())) {
      return false;
    }
    if (outgoingEnvelopes.isEmpty()) {
      session.loop.schedule(0, this::sendFragments);
    }
    outgoingEnvelopes.add(ByteBufUtil.getBytes(encodedEnvelope));
    unsentBytes += encodedEnvelope.readableBytes();
    return true;
  }

  private void sendFragments() {
    while (!outgoingEnvelopes.isEmpty() && session.getBacklogBytes() < MAX_SOCKET_BACKLOG_BYTES) {
      byte[] envelope = outgoingEnvelopes.getFirst();
      int startOffset = sendOffset;
      int endOffset = startOffset + Math.min(FRAGMENT_BYTES, envelope.length - startOffset);
      unsentBytes -= endOffset - startOffset;
      sendOffset = endOffset % envelope.length;
      if (sendOffset == 0) {
        getBudget().release(outgoingEnvelopes.removeFirst().length);
      }
      byte[] bytes = Arrays.copyOfRange(envelope, startOffset, endOffset);
      session.enqueueEnvelope(
          new Envelope(0, false, 0, 0, new Fragment(envelope.length, startOffset, bytes)));
    }
    if (!outgoingEnvelopes.isEmpty()) {
      session.loop.schedule(POLL_INTERVAL_NANOS, this::sendFragments);
    }
  }

  /** Returns the envelope that {@code fragment} completes. One that lacks a part is dropped. */
  byte @Nullable [] addFragment(Fragment fragment) {
    if (fragment.offset() == 0) {
      discardIncoming();
      if (fragment.totalBytes() > 0 && getBudget().tryAcquire(fragment.totalBytes())) {
        incomingEnvelope = new byte[fragment.totalBytes()];
      } else {
        LOGGER.error(
            "Dropping a message of {} bytes from {}: large messages may take a quarter of the heap",
            fragment.totalBytes(),
            session.getConnection());
      }
    }
    byte[] envelope = incomingEnvelope;
    int byteCount = fragment.bytes().length;
    if (envelope == null
        || fragment.offset() != receiveOffset
        || byteCount > envelope.length - receiveOffset) {
      discardIncoming();
      return null;
    }
    System.arraycopy(fragment.bytes(), 0, envelope, receiveOffset, byteCount);
    receiveOffset += byteCount;
    if (receiveOffset < envelope.length) {
      return null;
    }
    discardIncoming();
    return envelope;
  }

  void close() {
    discardIncoming();
    outgoingEnvelopes.forEach(envelope -> getBudget().release(envelope.length));
    outgoingEnvelopes.clear();
    unsentBytes = 0;
  }

  private void discardIncoming() {
    if (incomingEnvelope != null) {
      getBudget().release(incomingEnvelope.length);
      incomingEnvelope = null;
    }
    receiveOffset = 0;
  }
}
