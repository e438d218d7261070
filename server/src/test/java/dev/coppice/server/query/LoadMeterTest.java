package dev.coppice.server.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.replica.ManualScheduler;
import org.junit.jupiter.api.Test;

class LoadMeterTest {
  private final ManualScheduler scheduler = new ManualScheduler();
  private final LoadMeter meter = new LoadMeter(scheduler, 1);

  @Test
  void admitsALastingQueueOfCheapQueries() {
    addScans(2000, 0.1);
    scheduler.advanceMillis(5000);
    assertThat(meter.shouldShedQuery()).isFalse();
  }

  @Test
  void admitsAFewExpensiveQueriesUpToTheHardLimit() {
    addScans(90, 10);
    assertThat(meter.shouldShedQuery()).isFalse();
    addScans(20, 10);
    assertThat(meter.shouldShedQuery()).isTrue();
    assertThat(meter.shouldShedScan()).isFalse();
  }

  @Test
  void keepsTheQueueShortUntilTheOverloadEnds() {
    addScans(3000, 0.1);
    assertThat(meter.shouldShedQuery()).isTrue();
    for (int count = 0; count < 2950; count++) {
      meter.removeWork(QueuedScans.create(0.1), 0);
    }
    assertThat(meter.shouldShedQuery()).isFalse();
    addScans(50, 0.1);
    assertThat(meter.shouldShedQuery()).isTrue();

    scheduler.advanceMillis(600);
    assertThat(meter.shouldShedQuery()).isFalse();
  }

  @Test
  void reportsAHighLoadWhileAReplicaCannotAnswer() {
    scheduler.advanceMillis(60_000);
    meter.recordUnreadyReplica();
    assertThat(meter.getLoad()).isGreaterThan(50_000);
    scheduler.advanceMillis(200);
    meter.recordBarrierStart();
    assertThat(meter.getLoad()).isZero();
    scheduler.advanceMillis(200);
    assertThat(meter.getLoad()).isGreaterThan(50_000);
    meter.recordBarrierEnd();
    assertThat(meter.getLoad()).isZero();
  }

  @Test
  void detectsAnOverloadThatTheEstimatesMiss() {
    addScans(300, 0.1);
    for (int count = 0; count < 100; count++) {
      meter.recordWait(400_000_000);
    }
    assertThat(meter.getLoad()).isGreaterThan(300_000);
    assertThat(meter.shouldShedQuery()).isTrue();
  }

  @Test
  void reportsAFallingLoadAfterTheStart() {
    int initialLoad = meter.getLoad();
    scheduler.advanceMillis(5000);
    assertThat(meter.getLoad()).isStrictlyBetween(0, initialLoad);
    scheduler.advanceMillis(15_000);
    assertThat(meter.getLoad()).isZero();
  }

  private void addScans(int count, double estimatedMillis) {
    for (int index = 0; index < count; index++) {
      meter.addWork(QueuedScans.create(estimatedMillis));
    }
  }
}
