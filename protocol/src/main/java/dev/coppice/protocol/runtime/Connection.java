package dev.coppice.protocol.runtime;

/** One end of a bidirectional channel. */
public interface Connection {
  /** Queues {@code envelope} until the end of the turn. Drops it if the send queue is full. */
  void send(Envelope envelope);

  /** Returns the size of the encoded envelopes that an outbound socket has not taken yet. */
  default long getUnsentBytes() {
    return 0;
  }

  /** Returns the role that the peer authenticated as; {@code NODE} on an outbound connection. */
  Role getRole();
}
