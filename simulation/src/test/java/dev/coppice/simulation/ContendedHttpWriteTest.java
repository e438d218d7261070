package dev.coppice.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteCaller;
import dev.coppice.client.WriteIdentity;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** HTTP callers with client ids write one id through a gateway. */
final class ContendedHttpWriteTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");

  private final ManualCluster cluster = new ManualCluster(1);
  private final ClientCore gateway;

  ContendedHttpWriteTest() {
    cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    gateway = cluster.connect(ADDRESSES);
  }

  /** The Python client of 0.5.0 backs off for up to 1 s. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1000, 5000})
  void callersWithTokensDoNotStarveOneWithout(long extraBackoffMillis) {
    cluster.await(
        () -> {
          for (int index = 0; index < 8; index++) {
            writeRepeatedly("token" + index, 1);
          }
          return completedFuture(true);
        });
    cluster.runSeconds(1);

    for (int sequence = 1; sequence <= 10; sequence++) {
      var identity = new WriteIdentity("plain", sequence);
      long backoffMillis = 20;
      while (!cluster.await(() -> tryUpsert(identity, /* hasToken= */ false))) {
        assertThat(backoffMillis).isLessThan(300);
        cluster.events.runFor(MILLISECONDS.toNanos(backoffMillis + extraBackoffMillis));
        backoffMillis *= 2;
      }
    }
  }

  private void writeRepeatedly(String clientId, long sequence) {
    var _ =
        tryUpsert(new WriteIdentity(clientId, sequence), /* hasToken= */ true)
            .thenAccept(
                isApplied -> writeRepeatedly(clientId, isApplied ? sequence + 1 : sequence));
  }

  private CompletableFuture<Boolean> tryUpsert(WriteIdentity identity, boolean hasToken) {
    WriteCaller remoteCaller = cluster.createRemoteCaller();
    var caller =
        new WriteCaller() {
          @Override
          public long getNanosSinceWaiting() {
            return remoteCaller.getNanosSinceWaiting();
          }

          @Override
          public boolean isAbandoned() {
            return false;
          }

          @Override
          public boolean mayHaveBeenDelayed() {
            return !hasToken;
          }
        };
    float[] vector = {cluster.events.getNowNanos()};
    return gateway
        .upsert(new long[] {7}, vector, identity, caller)
        .handle((_, failure) -> failure == null);
  }
}
