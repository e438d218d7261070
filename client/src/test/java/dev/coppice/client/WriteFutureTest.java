package dev.coppice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class WriteFutureTest {
  private final WriteFuture write = new WriteFuture();
  private final CompletableFuture<Integer> derived = write.thenRun(() -> {}).thenApply(_ -> 1);

  @Test
  void timedOutGetOfADerivedFutureEndsTheWait() throws InterruptedException {
    assertThat(hasWaitEnded()).isFalse();
    assertThatThrownBy(() -> derived.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void orTimeoutOfADerivedFutureEndsTheWait() throws InterruptedException {
    assertThatThrownBy(derived.orTimeout(1, MILLISECONDS)::join)
        .hasCauseInstanceOf(TimeoutException.class);
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void completeOnTimeoutOfADerivedFutureEndsTheWait() throws InterruptedException {
    assertThat(derived.completeOnTimeout(2, 1, MILLISECONDS).join()).isEqualTo(2);
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void cancelOfADerivedFutureEndsTheWaitButNotTheWrite() throws InterruptedException {
    derived.cancel(false);
    assertThat(hasWaitEnded()).isTrue();
    assertThat(write.isAbandoned()).isFalse();
  }

  @Test
  void stageThatAnotherFutureCompletesEndsTheWait() throws InterruptedException {
    var timeout = new CompletableFuture<Integer>();
    var either = derived.applyToEither(timeout, value -> value);
    timeout.complete(2);
    assertThat(either.join()).isEqualTo(2);
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void stageWithAnExpiredDeadlineEndsTheWait() throws InterruptedException {
    derived.applyToEither(CompletableFuture.completedFuture(2), value -> value).join();
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void timedOutGetOfAMinimalStageEndsTheWait() throws InterruptedException {
    var stage = write.minimalCompletionStage().toCompletableFuture();
    assertThatThrownBy(() -> stage.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(hasWaitEnded()).isTrue();
  }

  @Test
  void waitInJoinOfAllOfDoesNotExpire() throws InterruptedException {
    Thread.startVirtualThread(CompletableFuture.allOf(write)::join);

    Thread.sleep(1500);

    assertThat(hasWaitEnded()).isFalse();
    write.complete(null);
  }

  /** Expected to fail; see journal/derived-future-timeout.md. */
  @Test
  void timedOutGetOfAllOfEndsTheWait() throws InterruptedException {
    assertThatThrownBy(() -> CompletableFuture.allOf(write).get(1, MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    boolean hasEnded = hasWaitEnded();
    assertThatThrownBy(() -> assertThat(hasEnded).isTrue(), "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }

  private boolean hasWaitEnded() throws InterruptedException {
    Thread.sleep(1);
    return write.getNanosSinceWaiting() > 0;
  }
}
