package dev.coppice.server.replica;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class SnapshotChainsTest {
  private static final long LEADER = 1;
  private static final long[] FOLLOWERS = {2, 3};

  private final SnapshotChains chains = new SnapshotChains(7);

  @Test
  void oneFollowerFeedsEightReplicas() {
    assertThat(chains.addReceiver(10, FOLLOWERS, LEADER)).isIn(2L, 3L);
    for (long nodeId = 11; nodeId < 18; nodeId++) {
      assertThat(chains.addReceiver(nodeId, FOLLOWERS, LEADER)).isEqualTo(nodeId - 1);
    }
  }

  @Test
  void noNodeSendsTwoCopies() {
    long[] sources =
        LongStream.range(10, 210).map(id -> chains.addReceiver(id, FOLLOWERS, LEADER)).toArray();

    assertThat(sources).doesNotHaveDuplicates().contains(1, 2, 3);
    assertThat(sources[16]).isEqualTo(LEADER);
  }

  @Test
  void replicaThatAsksAgainDoesNotCopyFromItsSuccessor() {
    LongStream.of(10, 11, 12).forEach(id -> chains.addReceiver(id, FOLLOWERS, LEADER));

    assertThat(chains.addReceiver(11, FOLLOWERS, LEADER)).isIn(2L, 3L);
    assertThat(chains.addReceiver(12, FOLLOWERS, LEADER)).isEqualTo(11);
  }
}
