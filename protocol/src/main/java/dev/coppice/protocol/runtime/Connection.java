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

  /** Returns whether the peer has a node's certificate. Without credentials none has. */
  default boolean hasNodeCertificate() {
    return false;
  }

  /** Returns false only if the peer is not a process that listens on {@code address}. */
  default boolean mayComeFrom(String address) {
    return true;
  }

  /** Returns the same object for all requests of one connection. */
  default Object getIdentity() {
    return this;
  }
}
