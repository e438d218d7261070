package dev.coppice.client.collection;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The result of an asynchronous change of the catalog, which knows whether a thread waits for it.
 */
public final class CatalogFuture extends CompletableFuture<@Nullable Void> {
  private final AtomicInteger waitingThreadCount = new AtomicInteger();

  public boolean hasWaitingThread() {
    return waitingThreadCount.get() > 0 && !isDone();
  }

  @Override
  public @Nullable Void join() {
    waitingThreadCount.incrementAndGet();
    try {
      return super.join();
    } finally {
      waitingThreadCount.decrementAndGet();
    }
  }

  @Override
  public @Nullable Void get() throws InterruptedException, ExecutionException {
    waitingThreadCount.incrementAndGet();
    try {
      return super.get();
    } finally {
      waitingThreadCount.decrementAndGet();
    }
  }

  @Override
  public @Nullable Void get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    waitingThreadCount.incrementAndGet();
    try {
      return super.get(timeout, unit);
    } finally {
      waitingThreadCount.decrementAndGet();
    }
  }
}
