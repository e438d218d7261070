package dev.coppice.server.write.intent;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.server.write.intent.CellMonitor.Health;
import dev.coppice.server.write.intent.CellMonitor.ProbeResult;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CellMonitorTest implements CellMonitor.Prober {
  private static final long LABEL = 1;

  private final ManualScheduler scheduler = new ManualScheduler();
  private final CellMonitor monitor = new CellMonitor(scheduler, this);
  private boolean canCommit;
  private long arrivalNanos = scheduler.nanoTime();
  private boolean areNodesDown;
  private int probeCount;
  private long answerMillis = 1;
  private final AtomicInteger notificationCount = new AtomicInteger();
  private final Runnable listener = notificationCount::incrementAndGet;

  @Test
  void sharesOneProbeAndNotifiesEachListenerOnce() {
    canCommit = true;

    assertThat(checkHealth()).isEqualTo(Health.UNDECIDED);
    assertThat(checkHealth()).isEqualTo(Health.UNDECIDED);
    scheduler.advanceMillis(10);

    assertThat(checkHealth()).isEqualTo(Health.AVAILABLE);
    assertThat(probeCount).isEqualTo(1);
    assertThat(notificationCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({"3, 3", "100, 7"})
  void probesOfOneTurnNotifyTogetherUnlessOneIsSlow(long slowMillis, long expectedMillis) {
    canCommit = true;
    checkHealth();
    answerMillis = slowMillis;
    monitor.checkHealth(LABEL + 1, arrivalNanos, () -> {});

    scheduler.advanceMillis(expectedMillis - 1);
    assertThat(notificationCount).hasValue(0);
    scheduler.advanceMillis(1);
    assertThat(notificationCount).hasValue(1);
  }

  @Test
  void answerCountsOnlyForWritesThatArrivedBeforeItsRequestWasSent() {
    long sentNanos = scheduler.nanoTime();
    scheduler.advanceMillis(1);
    monitor.recordWriteAnswered(LABEL, sentNanos);

    assertThat(checkHealth()).isEqualTo(Health.AVAILABLE);
    assertThat(probeCount).isZero();

    arrivalNanos = scheduler.nanoTime();
    areNodesDown = true;
    assertThat(pollHealth(2400)).containsExactly(Health.UNDECIDED);
    scheduler.advanceMillis(200);
    assertThat(checkHealth()).isEqualTo(Health.UNAVAILABLE);
  }

  @Test
  void probeThatPrecedesAWriteIsRepeated() {
    canCommit = true;
    checkHealth();
    arrivalNanos++;
    scheduler.advanceMillis(10);

    assertThat(checkHealth()).isEqualTo(Health.UNDECIDED);
    scheduler.advanceMillis(10);
    assertThat(checkHealth()).isEqualTo(Health.AVAILABLE);
  }

  @Test
  void cellOnStoppedNodesIsUnavailableAfterOneProbe() {
    areNodesDown = true;

    assertThat(pollHealth(2400)).containsExactly(Health.UNDECIDED);
    scheduler.advanceMillis(200);
    assertThat(pollHealth(20_000)).containsExactly(Health.UNAVAILABLE);
  }

  @Test
  void outageEndsAsSoonAsTheNodesRespond() {
    areNodesDown = true;
    pollHealth(3000);

    areNodesDown = false;

    assertThat(checkHealth()).isEqualTo(Health.UNDECIDED);
  }

  @Test
  void cellOnResponsiveNodesIsUnavailableOnlyAfterTenSeconds() {
    assertThat(pollHealth(9900)).containsExactly(Health.UNDECIDED);
    scheduler.advanceMillis(200);
    assertThat(pollHealth(20_000)).containsExactly(Health.UNAVAILABLE);
  }

  @Test
  void separateStallsDoNotAddUp() {
    pollHealth(8000);
    scheduler.advanceMillis(10_000);

    assertThat(pollHealth(8000)).containsExactly(Health.UNDECIDED);
  }

  private Health checkHealth() {
    return monitor.checkHealth(LABEL, arrivalNanos, listener);
  }

  private Set<Health> pollHealth(long durationMillis) {
    var results = EnumSet.noneOf(Health.class);
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 100) {
      results.add(checkHealth());
      scheduler.advanceMillis(100);
    }
    return results;
  }

  @Override
  public void probeCell(long label, long timeoutNanos, Consumer<ProbeResult> onDone) {
    probeCount++;
    ProbeResult result = canCommit ? ProbeResult.CONFIRMED : ProbeResult.TIMED_OUT;
    scheduler.schedule(
        canCommit ? MILLISECONDS.toNanos(answerMillis) : timeoutNanos, () -> onDone.accept(result));
  }

  @Override
  public boolean lacksResponsiveMajority(long label) {
    return areNodesDown;
  }
}
