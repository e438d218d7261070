package dev.coppice.server.confirmation;

import dev.coppice.protocol.message.Limits;
import dev.coppice.raft.probe.ProbeAnswer;
import dev.coppice.server.message.ScanMessage.ReadProbe;
import dev.coppice.server.message.ScanMessage.ReadProbeReply;
import dev.coppice.server.replica.restart.InstanceCheck;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Sends each probe at once, in a message of its own. */
public record RpcProbeSender(NodeContext context, InstanceCheck instanceCheck)
    implements ProbeSender {
  @Override
  public void sendProbe(
      long nodeId, String address, long[] labels, Consumer<List<ProbeAnswer>> onAnswers) {
    context.counters().increment(Counter.READ_PROBES);
    context
        .rpc()
        .call(
            address,
            new ReadProbe(labels, instanceCheck.createProbeStamp(nodeId)),
            Limits.MAX_CELL_WAIT_NANOS,
            reply -> {
              if (reply instanceof ReadProbeReply probeReply) {
                instanceCheck.checkStamp(probeReply.stamp());
                onAnswers.accept(probeReply.answers());
              } else {
                onAnswers.accept(Collections.nCopies(labels.length, ProbeAnswer.NONE));
              }
            });
  }
}
