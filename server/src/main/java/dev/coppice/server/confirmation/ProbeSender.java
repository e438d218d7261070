package dev.coppice.server.confirmation;

import dev.coppice.raft.probe.ProbeAnswer;
import java.util.List;
import java.util.function.Consumer;

/** Sends the probes of one event loop. */
public interface ProbeSender {
  /**
   * Asks a node for the states of cells, in a message that leaves after this call began.
   *
   * @param onAnswers runs on the caller's loop in a later turn, with one answer per label. All are
   *     {@link ProbeAnswer#NONE} if the node has not replied.
   */
  void sendProbe(long nodeId, String address, long[] labels, Consumer<List<ProbeAnswer>> onAnswers);
}
