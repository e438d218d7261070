package dev.coppice.client.write;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class TokenPrefetchTest {
  @Test
  void waitLastsWhileTokensArriveAndEndsWhenTheyStop() throws InterruptedException {
    var listener = new CompletableFuture<Runnable>();
    CompletableFuture<?> fetch =
        new TokenPrefetch()
            .getFetch(
                null,
                onToken -> {
                  listener.complete(onToken);
                  return new CompletableFuture<>();
                });

    for (int count = 0; count < 25; count++) {
      Thread.sleep(100);
      listener.join().run();
    }

    assertThat(fetch).isNotDone().succeedsWithin(Duration.ofSeconds(20));
  }
}
