package dev.coppice.server.query.admission;

import static dev.coppice.server.query.admission.Admission.TARGET_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.runtime.ManualScheduler;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AdmissionTest implements Admission.Delays {
  private static final long MILLISECOND = 1_000_000;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final Admission admission = new Admission(scheduler, this);
  private final long[] queueDelayNanos = new long[CostClass.COUNT];
  private long inputDelayNanos;

  @Test
  void pausesMoreClientsAsTheDelayGrowsBeforeItRefusesQueries() {
    queueDelayNanos[0] = TARGET_DELAY_NANOS / 2;
    assertThat(countPausesOfThousandReplies()).isZero();
    queueDelayNanos[0] = TARGET_DELAY_NANOS;
    assertThat(countPausesOfThousandReplies()).isBetween(200L, 300L);
    queueDelayNanos[0] = TARGET_DELAY_NANOS * 3 / 2;
    assertThat(countPausesOfThousandReplies()).isBetween(450L, 550L);
    assertThat(admission.shouldRefuseQuery(0, 1)).isFalse();
    queueDelayNanos[0] = 2 * TARGET_DELAY_NANOS;
    assertThat(admission.shouldRefuseQuery(0, 1)).isTrue();
  }

  @Test
  void refusesQueriesAtADelayOf30Milliseconds() {
    queueDelayNanos[0] = 15 * MILLISECOND;
    assertThat(admission.shouldRefuseQuery(0, 1)).isFalse();
    queueDelayNanos[0] = 30 * MILLISECOND;
    assertThat(admission.shouldRefuseQuery(0, 1)).isTrue();
  }

  @Test
  void reportsTheCongestionOfASlowEventLoopOrASlowRemoteScan() {
    assertThat(createFeedback(2 * TARGET_DELAY_NANOS).congestion()).isEqualTo(2);
    inputDelayNanos = 5 * TARGET_DELAY_NANOS;
    assertThat(createFeedback(0).congestion()).isEqualTo(5);
    assertThat(admission.shouldRefuseQuery(0, 1)).isFalse();
  }

  @Test
  void allowsExpensiveQueriesLongerQueuesExceptInAnOverload() {
    SearchRequest request = createRequest(1, 1);
    long delayNanos = 2 * TARGET_DELAY_NANOS;
    assertThat(
            admission.createFeedback(request, 2 * MILLISECOND, delayNanos, false, 1).congestion())
        .isEqualTo(1);
    sendRequests(/* demandCount= */ 2, /* costClass= */ 1, /* millis= */ 100);
    assertThat(
            admission.createFeedback(request, 2 * MILLISECOND, delayNanos, false, 1).congestion())
        .isGreaterThan(1.5f);
  }

  @Test
  void allowsTheLongestQueueOnlyToTheCreditsOfExpensiveQueries() {
    long delayNanos = 2 * TARGET_DELAY_NANOS;
    long queryNanos = MILLISECOND / 2;
    assertThat(
            admission
                .createFeedback(createRequest(1, 1), queryNanos, delayNanos, false, 1)
                .congestion())
        .isEqualTo(1);
    assertThat(
            admission
                .createFeedback(createRequest(1, 0), queryNanos, delayNanos, false, 1)
                .congestion())
        .isGreaterThan(1.4f);
  }

  @Test
  void admitsCheapQueriesWhileExpensiveOnesQueue() {
    queueDelayNanos[2] = 200 * MILLISECOND;
    assertThat(createFeedback(0).congestion()).isZero();
    assertThat(admission.shouldRefuseQuery(0, 1)).isFalse();
    assertThat(admission.shouldRefuseQuery(2, 1)).isTrue();
  }

  @Test
  void reportsAnOverloadForALastingExcessOfOneClassAndNotForABurst() {
    sendRequests(/* demandCount= */ 1, /* costClass= */ 0, /* millis= */ 500);
    sendRequests(10_000, 0, 1);
    for (int millis = 0; millis < 100; millis++) {
      sendRequests(1, 0, 1);
      assertThat(createFeedback(0).isOverloaded()).isFalse();
    }
    sendRequests(10, 1, 100);
    assertThat(createFeedback(0).isOverloaded()).isFalse();
    sendRequests(2, 0, 60);
    assertThat(createFeedback(0).isOverloaded()).isTrue();
    sendRequests(1, 0, 200);
    assertThat(createFeedback(0).isOverloaded()).isFalse();
  }

  @Test
  void spacesTheLastCreditsOfManyClients() {
    int[] pauseMicros =
        IntStream.range(0, 4).map(_ -> admission.issueCredit(1, 0, true, 1)).toArray();
    assertThat(pauseMicros).containsExactly(1, 401, 801, 1201);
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

  private static SearchRequest createRequest(int demandCount, int costClass) {
    return new SearchRequest(new float[1], 1, false, 1, false, demandCount, true, 1, costClass);
  }

  private void sendRequests(int demandCount, int costClass, int millis) {
    for (int index = 0; index < millis; index++) {
      scheduler.advanceMillis(1);
      admission.recordDemand(createRequest(demandCount, costClass), scheduler.nanoTime());
    }
  }

  private Admission.Feedback createFeedback(long scanDelayNanos) {
    return admission.createFeedback(createRequest(1, 0), 0, scanDelayNanos, false, 1);
  }

  private long countPausesOfThousandReplies() {
    return IntStream.range(0, 1000).filter(_ -> createFeedback(0).pauseMicros() > 0).count();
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
