package dev.coppice.client.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.message.WriteToken;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class WriteFutureTest {
  private final LatestTokens tokens = new LatestTokens();
  private final WriteFuture write = new WriteFuture(tokens, Runnable::run);
  private final CompletableFuture<Integer> derived = write.thenRun(() -> {}).thenApply(_ -> 1);

  @Test
  void timedOutGetOfADerivedFutureEndsTheWait() {
    assertThat(hasWaitEnded()).isFalse();
    assertThatThrownBy(() -> derived.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void finalTokenIsTheLastOneFromBeforeTheEndOfTheWait() {
    var timely = new WriteToken(1, 1, 0, 0, 1);
    tokens.recordToken(0, timely);
    assertThatThrownBy(() -> write.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    tokens.recordToken(0, new WriteToken(1, 2, 0, 0, 2));

    assertThat(write.getFinalToken(0)).isEqualTo(timely);
  }

  @Test
  void orTimeoutOfADerivedFutureEndsTheWait() {
    assertThatThrownBy(derived.orTimeout(1, MILLISECONDS)::join)
        .hasCauseInstanceOf(TimeoutException.class);
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void completeOnTimeoutOfADerivedFutureEndsTheWait() {
    assertThat(derived.completeOnTimeout(2, 1, MILLISECONDS).join()).isEqualTo(2);
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void cancelOfADerivedFutureEndsTheWaitAndTheWrite() {
    derived.cancel(false);
    assertThat(hasWaitEnded()).isTrue();
    assertThat(write.isAbandoned()).isTrue();
  }

  @Test
  void timeoutOfADerivedFutureEndsTheWriteBeforeItsCallbacksRun() {
    var isAbandoned = derived.handle((_, _) -> write.isAbandoned());
    var _ = derived.orTimeout(1, MILLISECONDS);
    assertThat(isAbandoned.join()).isTrue();
  }

  @Test
  void writeContinuesAfterAnotherFutureHasCompletedAStage() {
    derived.applyToEither(CompletableFuture.completedFuture(2), value -> value).cancel(false);
    assertThatThrownBy(() -> derived.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(write.isAbandoned()).isFalse();
  }

  @Test
  void stageThatAnotherFutureCompletesEndsTheWait() {
    var timeout = new CompletableFuture<Integer>();
    var either = derived.applyToEither(timeout, value -> value);
    timeout.complete(2);
    assertThat(either.join()).isEqualTo(2);
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void stageWithAnExpiredDeadlineEndsTheWait() {
    derived.applyToEither(CompletableFuture.completedFuture(2), value -> value).join();
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void timedOutGetOfAMinimalStageEndsTheWait() {
    var stage = write.minimalCompletionStage().toCompletableFuture();
    assertThatThrownBy(() -> stage.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void timedOutGetOfAllOfRenewsNoToken() {
    assertThatThrownBy(() -> CompletableFuture.allOf(write).get(1, MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    tokens.recordToken(0, new WriteToken(1, 2, 0, 0, 2));

    assertThat(write.getFinalToken(0)).isEqualTo(WriteToken.NONE);
  }

  @Test
  void threadThatJoinsADerivedFutureRenewsTheToken() {
    var waitStart = new CompletableFuture<Boolean>();
    assertThat(write.addWaitListener(() -> waitStart.complete(true))).isTrue();
    assertThat(waitStart).isNotDone();
    Thread.startVirtualThread(derived::join);
    waitStart.join();

    assertThat(write.getFinalToken(0)).isNull();
    write.complete(null);
  }

  /** Returns whether even a thread that blocks on the write renews no token. */
  private boolean hasWaitEnded() {
    var hasEnded = new AtomicBoolean();
    ObservedFuture.runWaiting(List.of(write), () -> hasEnded.set(write.getFinalToken(0) != null));
    return hasEnded.get();
  }
}
