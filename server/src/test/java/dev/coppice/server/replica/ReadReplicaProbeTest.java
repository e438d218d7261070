package dev.coppice.server.replica;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.raft.Configuration;
import dev.coppice.raft.ProbeAnswer;
import dev.coppice.raft.ProbeState;
import dev.coppice.server.cell.CellFixture;
import dev.coppice.server.confirmation.PendingRead;
import dev.coppice.server.confirmation.ReadBarriers;
import dev.coppice.server.confirmation.ScanConfirmer;
import dev.coppice.server.message.ScanMessage.ReadProbe;
import dev.coppice.server.message.ScanMessage.ReadProbeReply;
import dev.coppice.server.replica.restart.InstanceCheck;
import java.util.Collections;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A node that votes in one cell and is a read replica of another, which share a busy voter. */
final class ReadReplicaProbeTest implements ReadBarriers {
  private static final long VOTER_LABEL = 1;
  private static final long READ_REPLICA_LABEL = 2;
  private static final long LOCAL_MEMBER_ID = Ids.createMemberId(9, 1);
  private static final long INTERVAL_MILLIS = 20;

  private final CellFixture fixture = new CellFixture();
  private final ProbeStates states = new ProbeStates(new InstanceCheck(1));

  @Test
  void waitsOneIntervalAlthoughTheOtherCellKeepsProbing() {
    fixture.context.map().enableFeatureLevel(FeatureLevel.CLOCK_FREE);
    storeState(VOTER_LABEL, new long[] {getMemberId(1), getMemberId(2), LOCAL_MEMBER_ID});
    storeState(
        READ_REPLICA_LABEL,
        new long[] {getMemberId(1), getMemberId(2), getMemberId(3)},
        LOCAL_MEMBER_ID);
    fixture.responder =
        (nodeId, message) ->
            message instanceof ReadProbe probe
                ? new ReadProbeReply(
                    Collections.nCopies(probe.labels().length, createAnswer(getMemberId(nodeId))),
                    MILLISECONDS.toNanos(INTERVAL_MILLIS),
                    new InstanceCheck(100 + nodeId).createReplyStamp(probe.stamp().runId()))
                : message;
    var confirmer = new ScanConfirmer(fixture.context, this);
    readAsVoter(confirmer, 5);

    var read = new Read();
    confirmer.addRead(READ_REPLICA_LABEL, read);

    readAsVoter(confirmer, INTERVAL_MILLIS / 2);
    assertThat(read.isConfirmed).as("confirmed within the voter's interval").isFalse();
    readAsVoter(confirmer, INTERVAL_MILLIS);
    assertThat(read.isConfirmed).as("confirmed after the voter's interval").isTrue();
  }

  private void readAsVoter(ScanConfirmer confirmer, long durationMillis) {
    for (int millis = 0; millis < durationMillis; millis++) {
      var read = new Read();
      confirmer.addRead(VOTER_LABEL, read);
      fixture.scheduler.advanceMillis(1);
      assertThat(read.isConfirmed).isTrue();
    }
  }

  private void storeState(long label, long[] voters, long... learners) {
    states.storeState(
        label,
        new ProbeState(
            createAnswer(LOCAL_MEMBER_ID),
            new Configuration(1, voters, learners),
            true,
            getMemberId(1)));
  }

  private static long getMemberId(long nodeId) {
    return Ids.createMemberId(nodeId, 1);
  }

  private static ProbeAnswer createAnswer(long memberId) {
    return new ProbeAnswer(memberId, 1, 1, 1, memberId == getMemberId(1));
  }

  @Override
  public ProbeStates getProbeStates() {
    return states;
  }

  @Override
  public void awaitAppliedIndex(long label, long term, long index, Runnable onApplied) {
    throw new AssertionError("every replica has applied index=" + index);
  }

  @Override
  public void awaitReadIndex(long label, Consumer<ClientMessage> onDone) {
    throw new AssertionError("the voters of label=" + label + " answer every probe");
  }

  private static final class Read implements PendingRead {
    boolean isConfirmed;

    @Override
    public long getAppliedIndex() {
      return 1;
    }

    @Override
    public boolean toleratesStall() {
      return false;
    }

    @Override
    public void onConfirmed(long targetIndex) {
      isConfirmed = true;
    }

    @Override
    public void onFailure(ClientMessage failure) {
      throw new AssertionError(failure);
    }
  }
}
