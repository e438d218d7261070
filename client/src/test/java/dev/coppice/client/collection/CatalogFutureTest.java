package dev.coppice.client.collection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class CatalogFutureTest {
  private final CatalogFuture future = new CatalogFuture();

  @Test
  @Timeout(30)
  void onlyAThreadThatIsBlockedOnTheFutureWaits() throws InterruptedException {
    assertThatThrownBy(() -> future.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
    assertThat(future.hasWaitingThread()).isFalse();

    Thread thread = Thread.ofPlatform().start(future::join);
    while (!future.hasWaitingThread()) {
      Thread.sleep(1);
    }
    future.complete(null);
    thread.join();

    assertThat(future.hasWaitingThread()).isFalse();
  }
}
