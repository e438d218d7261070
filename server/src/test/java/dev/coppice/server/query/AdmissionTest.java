package dev.coppice.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.replica.ManualScheduler;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest implements Admission.Delays {
  private static final long MILLISECOND = 1_000_000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Admission admission = new Admission(scheduler, this);
  private final long[] queueDelayNanos = new long[CostClass.COUNT];
  private long inputDelayNanos;

  @Test
  void marksRepliesBeforeItRefusesQueries() {
    queueDelayNanos[0] = 5 * MILLISECOND;
    assertThat(admission.isCongested(0, 1)).isFalse();
    queueDelayNanos[0] = 15 * MILLISECOND;
    assertThat(admission.isCongested(0, 1)).isTrue();
    assertThat(admission.shouldRefuseQuery(0, 1)).isFalse();
    queueDelayNanos[0] = 30 * MILLISECOND;
    assertThat(admission.shouldRefuseQuery(0, 1)).isTrue();
  }

  @Test
  void marksRepliesForASlowEventLoopOrASlowRemoteScan() {
    assertThat(admission.isCongested(15 * MILLISECOND, 1)).isTrue();
    inputDelayNanos = 100 * MILLISECOND;
    assertThat(admission.isCongested(0, 1)).isTrue();
    assertThat(admission.shouldRefuseQuery(0, 1)).isFalse();
  }

  @Test
  void admitsCheapQueriesWhileExpensiveOnesQueue() {
    queueDelayNanos[2] = 200 * MILLISECOND;
    assertThat(admission.isCongested(0, 1)).isFalse();
    assertThat(admission.shouldRefuseQuery(0, 1)).isFalse();
    assertThat(admission.shouldRefuseQuery(2, 1)).isTrue();
  }

  @Test
  void spacesTheLastCreditsOfManyClients() {
    int[] pauseMicros =
        IntStream.range(0, 4).map(_ -> admission.issueCredit(1, 0, true, 1)).toArray();
    assertThat(pauseMicros).containsExactly(1, 201, 401, 601);
    assertThat(admission.issueCredit(100 * MILLISECOND, 0, true, 1)).isEqualTo(1);
    assertThat(
            IntStream.range(0, 20_000)
                .map(_ -> admission.issueCredit(1, 0, true, 1))
                .max()
                .orElseThrow())
        .isBetween(1_000_000, 1_500_001);
  }

  @Test
  void reportsALoadThatOutlastsABurst() {
    queueDelayNanos[0] = 8 * MILLISECOND;
    scheduler.advanceMillis(10_000);
    assertThat(admission.getLoad()).isBetween(7800, 8000);
    queueDelayNanos[0] = 0;
    scheduler.advanceMillis(10);
    assertThat(admission.getLoad()).isBetween(3500, 4000);
  }

  @Override
  public long getWaitNanos(long nowNanos) {
    return getDelayNanos(0, nowNanos);
  }

  @Override
  public long getDelayNanos(int costClass, long nowNanos) {
    return inputDelayNanos + queueDelayNanos[costClass];
  }

  @Override
  public long getQueueDelayNanos(int costClass, long nowNanos) {
    return queueDelayNanos[costClass];
  }

  @Override
  public long getServiceIntervalNanos() {
    return 100_000;
  }
}
