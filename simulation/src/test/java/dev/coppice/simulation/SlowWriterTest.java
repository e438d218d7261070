package dev.coppice.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteIdentity;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A caller whose retries are slow writes an id that a near client writes every 100 ms. */
final class SlowWriterTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final long[] IDS = {7};
  private static final WriteIdentity IDENTITY = new WriteIdentity("slow", 1);

  private final ManualCluster cluster = new ManualCluster(1);
  private final ClientCore farClient;
  private final SimulatedGateway gateway;
  private final ClientCore nearClient;
  private final Scheduler scheduler;
  private int nearWriteCount;
  private int nearFailureCount;

  SlowWriterTest() {
    var servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    farClient = cluster.connect(ADDRESSES);
    gateway = new SimulatedGateway(cluster, servers.getFirst());
    nearClient = cluster.connect(ADDRESSES);
    scheduler = cluster.createClientRpc().getScheduler();
    cluster.await(
        () -> {
          writeRepeatedly();
          return completedFuture(true);
        });
    cluster.runSeconds(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {600, 1000, 2800})
  void httpCallerIsAcceptedWithinFourAttempts(long uploadMillis) {
    assertThat(tryUpsert(uploadMillis, 4)).isTrue();
    cluster.runSeconds(5);
    assertThat(nearFailureCount).isZero();
  }

  @Test
  void javaClientIsAcceptedAtItsThirdAttempt() {
    cluster.network.addRule(
        (source, _, type) ->
            source.equals("client0") && type.contains("Write") ? MILLISECONDS.toNanos(600) : 0,
        SECONDS.toNanos(60));
    long startNanos = cluster.events.getNowNanos();
    cluster.await(() -> farClient.upsert(IDS, new float[] {-1}, null));

    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(SECONDS.toNanos(3));
  }

  @Test
  void callerThatGivesUpDelaysTheOtherWriterForAtMostThreeSeconds() {
    assertThat(tryUpsert(2800, 2)).isFalse();
    int earlierCount = nearWriteCount;
    cluster.runSeconds(4);

    assertThat(nearWriteCount).isGreaterThan(earlierCount);
    assertThat(nearFailureCount).isZero();
  }

  @Test
  void callerWhoseUploadTakesFourSecondsIsAccepted() {
    boolean isAccepted = tryUpsert(4000, 7);
    KnownIssue.expectFailure(() -> assertThat(isAccepted).isTrue());
  }

  /**
   * Each attempt has the token of the previous response, and arrives after {@code uploadMillis}.
   */
  private boolean tryUpsert(long uploadMillis, int maxAttemptCount) {
    for (int attempt = 0; attempt < maxAttemptCount; attempt++) {
      HttpToken token = gateway.getToken();
      cluster.events.runFor(MILLISECONDS.toNanos(uploadMillis));
      if (cluster.await(
          () ->
              gateway
                  .write(IDS, new float[] {-1}, token, IDENTITY, 0)
                  .handle((_, failure) -> failure == null))) {
        return true;
      }
    }
    return false;
  }

  private void writeRepeatedly() {
    var _ =
        nearClient
            .upsert(IDS, new float[] {nearWriteCount}, null)
            .whenComplete(
                (_, failure) -> {
                  if (failure == null) {
                    nearWriteCount++;
                  } else {
                    nearFailureCount++;
                  }
                  scheduler.schedule(MILLISECONDS.toNanos(100), this::writeRepeatedly);
                });
  }
}
