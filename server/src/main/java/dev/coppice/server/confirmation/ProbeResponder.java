package dev.coppice.server.confirmation;

import dev.coppice.raft.probe.ProbeAnswer;
import dev.coppice.raft.probe.ProbeState;
import dev.coppice.server.message.ScanMessage.ReadProbe;
import dev.coppice.server.message.ScanMessage.ReadProbeReply;
import dev.coppice.server.replica.ProbeStates;
import dev.coppice.server.replica.restart.InstanceCheck;
import java.util.ArrayList;

/** Answers probes from the published states of the node's voters. Thread-safe. */
public record ProbeResponder(ProbeStates states) {
  public ReadProbeReply answerProbe(ReadProbe probe) {
    InstanceCheck instanceCheck = states.getInstanceCheck();
    instanceCheck.checkStamp(probe.stamp());
    var answers = new ArrayList<ProbeAnswer>(probe.labels().length);
    for (long label : probe.labels()) {
      ProbeState state = states.findState(states.getSlot(label));
      answers.add(state == null ? ProbeAnswer.NONE : state.answer());
    }
    return new ReadProbeReply(answers, instanceCheck.createReplyStamp(probe.stamp().runId()));
  }
}
