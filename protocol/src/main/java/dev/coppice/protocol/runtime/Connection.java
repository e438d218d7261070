package dev.coppice.protocol.runtime;

import java.util.function.Consumer;

/** One end of a bidirectional channel. */
public interface Connection {
  /** Queues {@code envelope} until the end of the turn. Drops it if the send queue is full. */
  void send(Envelope envelope);

  /** Returns the size of the encoded envelopes that an outbound socket has not taken yet. */
  default long getUnsentBytes() {
    return 0;
  }

  /**
   * Reports whether a process at the address of an outbound connection accepts a separate
   * connection, and keeps it open. The operating system does that for a paused process too.
   */
  default void probeListener(Consumer<Boolean> onDone) {
    onDone.accept(false);
  }

  /** Returns the role that the peer authenticated as; {@code NODE} on an outbound connection. */
  Role getRole();
}
