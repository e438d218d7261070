package dev.coppice.client.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.protocol.message.WriteToken;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class WriteFutureTest {
  private final LatestTokens tokens = new LatestTokens();
  private final WriteFuture write = new WriteFuture(tokens);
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
  void cancelOfADerivedFutureEndsTheWaitButNotTheWrite() {
    derived.cancel(false);
    assertThat(hasWaitEnded()).isTrue();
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
  void waitInJoinOfAllOfDoesNotExpire() throws InterruptedException {
    Thread.startVirtualThread(CompletableFuture.allOf(write)::join);

    Thread.sleep(1500);

    assertThat(hasWaitEnded()).isFalse();
    write.complete(null);
  }

  /** Expected to fail: {@code allOf} does not pass a timeout on to the futures that it wraps. */
  @Test
  void timedOutGetOfAllOfEndsTheWait() {
    assertThatThrownBy(() -> CompletableFuture.allOf(write).get(1, MILLISECONDS))
        .isInstanceOf(TimeoutException.class);
    boolean hasEnded = hasWaitEnded();
    assertThatThrownBy(() -> assertThat(hasEnded).isTrue(), "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }

  private boolean hasWaitEnded() {
    return write.getFinalToken(0) != null;
  }
}
