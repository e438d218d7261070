package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteCaller;
import dev.coppice.client.WriteIdentity;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A client's session expires, after each of its writes that arrived had a token. */
final class ExpiredSessionTest {
  private static final List<String> ADDRESSES = List.of("a0:1");
  private static final long POINT_ID = 7;

  private static final WriteCaller CALLER_WITHOUT_TOKEN =
      new WriteCaller() {
        @Override
        public long getNanosSinceWaiting() {
          return 0;
        }

        @Override
        public boolean isAbandoned() {
          return false;
        }

        @Override
        public boolean mayHaveBeenDelayed() {
          return true;
        }
      };

  private final ManualCluster cluster = new ManualCluster(1);
  private final ClientCore client;

  ExpiredSessionTest() {
    cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    client = cluster.connect(ADDRESSES);
    upsertSequence(2, WriteCaller.WAITING);
    cluster.runSeconds(31 * 60);
    // Only a batch advances the clock of the sessions.
    cluster.await(() -> client.upsert(new long[] {POINT_ID + 1}, new float[] {0}, null));
  }

  @Test
  void earlierSequenceWithoutATokenIsRefused() {
    assertThat(upsertSequence(1, CALLER_WITHOUT_TOKEN)).isFalse();
    assertThat(cluster.await(() -> client.get(POINT_ID)).orElseThrow()).containsExactly(2);

    assertThat(upsertSequence(3, CALLER_WITHOUT_TOKEN)).isTrue();
  }

  @Test
  void earlierSequenceOfAWaitingCallerIsANewWrite() {
    assertThat(upsertSequence(1, WriteCaller.WAITING)).isTrue();
  }

  /** Stores {@code sequence} as the point's vector, and returns whether that was acknowledged. */
  private boolean upsertSequence(long sequence, WriteCaller caller) {
    var identity = new WriteIdentity("caller", sequence);
    return cluster.await(
        () ->
            client
                .upsert(new long[] {POINT_ID}, new float[] {sequence}, identity, caller)
                .handle((_, failure) -> failure == null));
  }
}
