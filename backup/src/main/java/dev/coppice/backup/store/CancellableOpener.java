package dev.coppice.backup.store;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Opens stores that each make their calls on a thread of their own. A system call on a volume that
 * hangs cannot be interrupted, but the caller can leave that thread behind.
 */
public final class CancellableOpener implements ObjectStore.Opener {
  /** Bounds the threads and chunks that one target can hold. */
  static final int MAX_BLOCKED_CALL_COUNT = 8;

  private static final long POLL_INTERVAL_MILLIS = 100;

  private final ObjectStore.Opener delegate;
  private final Map<String, Integer> blockedCallCountsByTarget = new ConcurrentHashMap<>();

  public CancellableOpener(ObjectStore.Opener delegate) {
    this.delegate = delegate;
  }

  @Override
  public ObjectStore openStore(String target) {
    return openStore(target, () -> false);
  }

  @Override
  public ObjectStore openStore(String target, BooleanSupplier isCancelled) {
    int blockedCallCount = blockedCallCountsByTarget.getOrDefault(target, 0);
    if (blockedCallCount >= MAX_BLOCKED_CALL_COUNT) {
      throw createFailure(
          "the target hangs: %d calls of cancelled uploads have not returned"
              .formatted(blockedCallCount));
    }
    return new CancellableStore(target, isCancelled);
  }

  private static UncheckedIOException createFailure(String message) {
    return new UncheckedIOException(message, new IOException(message));
  }

  private final class CancellableStore implements ObjectStore {
    private final String target;
    private final BooleanSupplier isCancelled;

    /** On Linux, the thread inherits the low priority of its first caller. */
    private final ExecutorService executor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("backup-target").daemon().factory());

    /** Only the thread of {@code executor} uses it, because opening it can block too. */
    private @Nullable ObjectStore store;

    CancellableStore(String target, BooleanSupplier isCancelled) {
      this.target = target;
      this.isCancelled = isCancelled;
    }

    @Override
    public void putObject(String key, byte[] bytes, int byteCount) {
      var _ =
          runCall(
              () -> {
                getStore().putObject(key, bytes, byteCount);
                return true;
              });
    }

    @Override
    public byte @Nullable [] readObject(String key, int offset, int maxByteCount) {
      return runCall(() -> Optional.ofNullable(getStore().readObject(key, offset, maxByteCount)))
          .orElse(null);
    }

    @Override
    public Map<String, Long> listObjects(String prefix) {
      return runCall(() -> getStore().listObjects(prefix));
    }

    @Override
    public void deleteObject(String key) {
      var _ =
          runCall(
              () -> {
                getStore().deleteObject(key);
                return true;
              });
    }

    @Override
    public List<DeletedObject> listDeletedObjects(String prefix) {
      return runCall(() -> getStore().listDeletedObjects(prefix));
    }

    @Override
    public Optional<String> tryEraseObject(DeletedObject object) {
      return runCall(() -> getStore().tryEraseObject(object));
    }

    /** Returns at once. The store closes after its last call has returned. */
    @Override
    public void close() {
      executor.execute(
          () -> {
            if (store != null) {
              store.close();
            }
          });
      executor.shutdown();
    }

    private ObjectStore getStore() {
      if (store == null) {
        store = delegate.openStore(target);
      }
      return store;
    }

    private <T> T runCall(Callable<T> call) {
      Future<T> result = executor.submit(call);
      while (!Thread.currentThread().isInterrupted()) {
        try {
          return result.get(POLL_INTERVAL_MILLIS, MILLISECONDS);
        } catch (TimeoutException _) {
          if (isCancelled.getAsBoolean()) {
            break;
          }
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
        } catch (ExecutionException e) {
          Throwable cause = requireNonNull(e.getCause());
          throw cause instanceof RuntimeException failure
              ? failure
              : new IllegalStateException(cause);
        }
      }
      blockedCallCountsByTarget.merge(target, 1, Integer::sum);
      executor.execute(
          () ->
              blockedCallCountsByTarget.computeIfPresent(
                  target, (_, count) -> count == 1 ? null : count - 1));
      throw createFailure("the upload was cancelled while it waited for the target");
    }
  }
}
