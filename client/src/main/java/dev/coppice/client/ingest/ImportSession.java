package dev.coppice.client.ingest;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ImportMessage.ImportAction;
import dev.coppice.protocol.message.ImportMessage.ImportControl;
import dev.coppice.protocol.message.ImportMessage.ImportPart;
import dev.coppice.protocol.message.ImportMessage.ImportStatus;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One importer's part in an import by files. Every method runs on the scheduler's thread, and only
 * {@link #abort} may be called before the previous call has completed.
 */
public final class ImportSession {
  /** Outlasts the restart of a node, and the repair of a group. */
  public static final long MAX_STALL_NANOS = SECONDS.toNanos(160);

  private static final long MAX_RENEWAL_INTERVAL_NANOS = SECONDS.toNanos(5);
  private static final int RENEWALS_PER_TIMEOUT = 8;

  /** A collection without points can still have open deletes, which make the fence fail. */
  private static final int MAX_BEGIN_COUNT = 3;

  /** The uploads that wait for a node cost two small messages per second. */
  private static final int MAX_UPLOAD_COUNT = 64;

  private static final ShardRows NO_ROWS =
      new ShardRows() {
        @Override
        public long getRowCount() {
          return 0;
        }

        @Override
        public long getByteCount() {
          return 0;
        }

        @Override
        public int getChunkCount() {
          return 0;
        }

        @Override
        public PointRows readChunk(int chunkIndex) {
          throw new IndexOutOfBoundsException(chunkIndex);
        }
      };

  private final Rpc rpc;
  private final Scheduler scheduler;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final GroupCaller caller;
  private final CollectionSpec collection;
  private final ImportOptions options;
  private final long timeoutNanos;
  private BulkImport state = BulkImport.NONE;
  private boolean isEnded;

  /** {@code timeoutNanos} limits the calls whose failure does not fail the import. */
  public ImportSession(
      Rpc rpc,
      ClusterMap map,
      MapSynchronizer synchronizer,
      GroupCaller caller,
      CollectionSpec collection,
      ImportOptions options,
      long timeoutNanos) {
    this.rpc = rpc;
    this.map = map;
    this.synchronizer = synchronizer;
    this.caller = caller;
    this.collection = collection;
    this.options = options;
    this.timeoutNanos = timeoutNanos;
    scheduler = rpc.getScheduler();
  }

  /** Returns whether another run of this importer is known to have sent all its rows. */
  public boolean hasFinished() {
    return state.hasFinished(options.importerIndex());
  }

  public long getImportId() {
    return state.id();
  }

  /**
   * Waits for the end of any import with another key. Then it joins the running import, or begins
   * one if {@code mayBegin} yields true, and yields whether it has done either.
   */
  public CompletableFuture<Boolean> begin(Supplier<CompletableFuture<Boolean>> mayBegin) {
    // The upserts into a collection that has points must not depend on the directory.
    return map.getCollections().getRecord(collection.id()).getImport().isRunning()
        ? tryJoin(mayBegin, MAX_BEGIN_COUNT)
        : mayBegin
            .get()
            .thenCompose(
                isEmpty -> isEmpty ? tryJoin(mayBegin, MAX_BEGIN_COUNT) : completedFuture(false));
  }

  /** Yields whether the import {@code importId} has stored all rows, and is still the last one. */
  public CompletableFuture<Boolean> checkCompleted(long importId) {
    return pollDirectory(ImportAction.READ, 0, _ -> true, MAX_STALL_NANOS)
        .thenApply(
            status ->
                status.state().id() == importId
                    && isOwn(status.state())
                    && !status.state().isRunning()
                    && !status.state().isAborted()
                    && status.recoveryId() == status.state().recoveryId());
  }

  /** Yields how many of this importer's first rows all ID shards have; the maximum for all rows. */
  public CompletableFuture<Long> fetchStoredPosition() {
    return sendParts(0, 0, _ -> NO_ROWS, _ -> {});
  }

  /**
   * Sends the rows from {@code startPosition} to below {@code endPosition}, and completes once they
   * are durable. Yields the same as {@link #fetchStoredPosition}.
   *
   * @param getRows returns the rows of an ID shard, which is counted within the collection
   * @param onStored receives the row count of each durable part
   */
  public CompletableFuture<Long> sendParts(
      long startPosition, long endPosition, IntFunction<ShardRows> getRows, LongConsumer onStored) {
    if (hasFinished()) {
      onStored.accept(endPosition - startPosition);
      return completedFuture(Long.MAX_VALUE);
    }
    var range =
        new ImportPart(state.id(), options.importerIndex(), startPosition, endPosition, 0, 0, 0);
    var run = new UploadRun(range, getRows, onStored);
    IntStream.range(0, MAX_UPLOAD_COUNT).forEach(_ -> run.startNextPart());
    return run.result.exceptionallyCompose(this::explainFailure);
  }

  /**
   * Reports that all rows are sent, and completes once the import has stored those of all
   * importers.
   */
  public CompletableFuture<@Nullable Void> finish() {
    return pollDirectory(
            ImportAction.FINISH,
            state.id(),
            current -> current.id() != state.id() || !current.isRunning(),
            MAX_STALL_NANOS)
        .<@Nullable Void>handle(
            (status, failure) -> {
              isEnded = true;
              if (failure != null) {
                throw createFinishError(CoppiceException.unwrapFailure(failure));
              }
              checkOutcome(status);
              return null;
            });
  }

  /** Tries to abort the import, and to wait until the collection takes writes. It never fails. */
  public CompletableFuture<@Nullable Void> abort() {
    boolean wasEnded = isEnded;
    isEnded = true;
    long deadlineNanos = scheduler.nanoTime() + timeoutNanos;
    return wasEnded || state.id() == 0
        ? completedFuture(null)
        : pollDirectory(
                ImportAction.ABORT,
                state.id(),
                current ->
                    current.id() != state.id()
                        || !(current.canAbort() || current.stage() == BulkImport.Stage.RELEASING)
                        || scheduler.nanoTime() > deadlineNanos,
                timeoutNanos)
            .<@Nullable Void>handle((_, _) -> null);
  }

  private CompletableFuture<Boolean> tryJoin(
      Supplier<CompletableFuture<Boolean>> mayBegin, int remainingBeginCount) {
    return pollDirectory(
            ImportAction.READ,
            0,
            current -> !current.isRunning() || canJoin(current),
            MAX_STALL_NANOS)
        .thenCompose(
            status -> {
              BulkImport last = status.state();
              if (canJoin(last)) {
                state = last;
                scheduleRenewal();
                return completedFuture(true);
              }
              return remainingBeginCount == 0
                  ? completedFuture(false)
                  : mayBegin
                      .get()
                      .thenCompose(
                          isEmpty ->
                              isEmpty
                                  ? requestBegin(last)
                                      .thenCompose(_ -> tryJoin(mayBegin, remainingBeginCount - 1))
                                  : completedFuture(false));
            });
  }

  /** A pending declaration or a repair delays the beginning, and may do so indefinitely. */
  private CompletableFuture<ImportStatus> requestBegin(BulkImport last) {
    long deadlineNanos = scheduler.nanoTime() + timeoutNanos;
    return pollDirectory(
        ImportAction.BEGIN,
        last.id(),
        current -> current.id() != last.id() || scheduler.nanoTime() > deadlineNanos,
        MAX_STALL_NANOS);
  }

  private boolean isOwn(BulkImport other) {
    return other.key() == options.key() && other.importerCount() == options.importerCount();
  }

  private boolean canJoin(BulkImport other) {
    return isOwn(other)
        && (other.stage() == BulkImport.Stage.LOADING || other.stage() == BulkImport.Stage.FILLING);
  }

  private void scheduleRenewal() {
    long intervalNanos =
        Math.min(
            MAX_RENEWAL_INTERVAL_NANOS, options.resumeTimeout().toNanos() / RENEWALS_PER_TIMEOUT);
    scheduler.schedule(
        intervalNanos,
        () -> {
          if (!isEnded) {
            var _ = pollDirectory(ImportAction.RENEW, state.id(), _ -> true, intervalNanos);
            scheduleRenewal();
          }
        });
  }

  /** A shard refuses parts after an abort, and after another run of this importer has finished. */
  private CompletableFuture<Long> explainFailure(Throwable failure) {
    if (!(CoppiceException.unwrapFailure(failure) instanceof CoppiceException refusal)
        || refusal.getCode() != ErrorCode.CONFLICT) {
      return failedFuture(failure);
    }
    return pollDirectory(ImportAction.RENEW, state.id(), _ -> true, MAX_STALL_NANOS)
        .thenApply(
            status -> {
              checkOutcome(status);
              if (!status.state().hasFinished(options.importerIndex())) {
                throw refusal;
              }
              state = status.state();
              return Long.MAX_VALUE;
            });
  }

  private void checkOutcome(ImportStatus status) {
    BulkImport current = status.state();
    if (current.id() != state.id()) {
      throw new CoppiceException(
          ErrorCode.OUTCOME_UNKNOWN, "the import has ended, and another has begun since");
    }
    if (current.isAborted()) {
      throw new CoppiceException(
          ErrorCode.UNAVAILABLE,
          "the import was aborted, and has stored nothing: " + current.abortReason());
    }
    if (status.recoveryId() != current.recoveryId()) {
      throw new CoppiceException(
          ErrorCode.OUTCOME_UNKNOWN,
          "a recovery ran during the import, and may have lost its rows; import again from the"
              + " first row");
    }
  }

  private static RuntimeException createFinishError(Throwable cause) {
    return cause instanceof CoppiceException error && error.getCode() != ErrorCode.UNAVAILABLE
        ? error
        : new CoppiceException(
            ErrorCode.OUTCOME_UNKNOWN,
            "all rows are sent, and the cluster may still finish the import, but "
                + cause.getMessage());
  }

  private CompletableFuture<ImportStatus> pollDirectory(
      ImportAction action, long importId, Predicate<BulkImport> isDone, long pollTimeoutNanos) {
    var control =
        new ImportControl(
            collection.id(),
            action,
            importId,
            options.key(),
            options.importerIndex(),
            options.importerCount(),
            options.resumeTimeout().toMillis());
    return new DirectoryPoll(rpc, synchronizer, control, isDone, pollTimeoutNanos).start();
  }

  /** The uploads of one range of rows to all ID shards. */
  private final class UploadRun {
    final CompletableFuture<Long> result = new CompletableFuture<>();
    private final ImportPart range;
    private final IntFunction<ShardRows> getRows;
    private final LongConsumer onStored;

    /** Concurrent importers must not all start at the same shards. */
    private final int firstShard = scheduler.getRandom().nextInt(collection.shardCount());

    private int startedCount;
    private int storedCount;
    private long minPosition = Long.MAX_VALUE;

    UploadRun(ImportPart range, IntFunction<ShardRows> getRows, LongConsumer onStored) {
      this.range = range;
      this.getRows = getRows;
      this.onStored = onStored;
    }

    void startNextPart() {
      if (startedCount == collection.shardCount() || result.isDone()) {
        return;
      }
      int shard = (firstShard + startedCount++) % collection.shardCount();
      ShardRows rows = getRows.apply(shard);
      var _ =
          new PartUpload(
                  scheduler,
                  caller,
                  collection.getFirstShardIndex() + shard,
                  range,
                  rows,
                  () -> isEnded || result.isDone())
              .start()
              .thenAccept(position -> endPart(position, rows))
              .exceptionally(
                  failure -> {
                    result.completeExceptionally(CoppiceException.unwrapFailure(failure));
                    return null;
                  });
    }

    private void endPart(long position, ShardRows rows) {
      onStored.accept(rows.getRowCount());
      minPosition = Math.min(minPosition, position);
      if (++storedCount == collection.shardCount()) {
        result.complete(minPosition);
      }
      startNextPart();
    }
  }
}
