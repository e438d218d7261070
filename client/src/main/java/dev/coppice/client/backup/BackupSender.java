package dev.coppice.client.backup;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.collection.CatalogSender;
import dev.coppice.client.lookup.TaskWindow;
import dev.coppice.client.rpc.Replies;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation.ReadCollections;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.BackupProgress;
import dev.coppice.protocol.message.LookupMessage.BackupRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.ShardBackup;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.runtime.Scheduler;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Sends the requests of a backup. Every method runs on the scheduler's thread. */
public final class BackupSender {
  /** Outlasts the restart of a node, and the repair of a group. */
  private static final long POLL_TIMEOUT_NANOS = SECONDS.toNanos(160);

  /** The first step of an upload reads the whole ID shard. */
  private static final long MAX_STALL_NANOS = MINUTES.toNanos(10);

  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(1);

  /** With a delay that doubles, the attempts span 31 s. */
  private static final int MAX_ATTEMPT_COUNT = 6;

  /** An upload that waits for its node costs two small messages per second. */
  private static final int MAX_UPLOAD_COUNT = 1024;

  private final Scheduler scheduler;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final GroupCaller caller;
  private final CatalogSender catalog;
  private final long timeoutNanos;
  private long lastProgressNanos;

  public BackupSender(
      Scheduler scheduler,
      ClusterMap map,
      MapSynchronizer synchronizer,
      GroupCaller caller,
      CatalogSender catalog,
      long timeoutNanos) {
    this.scheduler = scheduler;
    this.map = map;
    this.synchronizer = synchronizer;
    this.caller = caller;
    this.catalog = catalog;
    this.timeoutNanos = timeoutNanos;
  }

  /** Yields the collections, sorted by name. */
  public CompletableFuture<List<CatalogEntry>> readCatalog() {
    var sync = new CompletableFuture<Boolean>();
    synchronizer.syncCompletely(() -> sync.complete(true));
    return sync.thenCompose(
            _ -> catalog.runOperation(ReadCollections.ALL, scheduler.nanoTime() + timeoutNanos))
        .thenApply(
            _ -> {
              CollectionTable collections = map.getCollections();
              return collections
                  .streamRecords()
                  .filter(record -> record.state() == CollectionRecord.State.ACTIVE)
                  .sorted(Comparator.comparing(CollectionRecord::name))
                  .map(record -> new CatalogEntry(record, collections.findAliases(record)))
                  .toList();
            });
  }

  /**
   * Yields true once the collection's routing tree is not being rebuilt, or false after {@code
   * timeout}.
   */
  public CompletableFuture<Boolean> waitForRebuild(int collectionId, Duration timeout) {
    var result = new CompletableFuture<Boolean>();
    pollRebuild(collectionId, scheduler.nanoTime() + timeout.toNanos(), result);
    return result;
  }

  private void pollRebuild(
      int collectionId, long deadlineNanos, CompletableFuture<Boolean> result) {
    synchronizer.syncCompletely(
        () -> {
          boolean hasEnded = map.getTree(collectionId).getSuccessorId() == 0;
          if (hasEnded || scheduler.nanoTime() > deadlineNanos) {
            result.complete(hasEnded);
          } else {
            scheduler.schedule(
                RETRY_DELAY_NANOS, () -> pollRebuild(collectionId, deadlineNanos, result));
          }
        });
  }

  /**
   * Has the nodes upload ID shards, and yields the results by shard index. They lack the shards
   * whose collection was deleted first. Call it once.
   *
   * @param onShardDone runs on the scheduler's thread
   */
  public CompletableFuture<Map<Integer, ShardBackup>> uploadShards(
      List<BackupRequest> requests, Runnable onShardDone) {
    var resultsByShardIndex = new HashMap<Integer, ShardBackup>();
    var result = new CompletableFuture<Map<Integer, ShardBackup>>();
    lastProgressNanos = scheduler.nanoTime();
    var _ =
        TaskWindow.runTasks(
                requests,
                MAX_UPLOAD_COUNT,
                request -> {
                  var poll = new UploadPoll(request, resultsByShardIndex, result);
                  poll.startAttempt();
                  return poll.done.thenRun(onShardDone);
                })
            .whenComplete(
                (_, failure) -> {
                  var _ =
                      failure == null
                          ? result.complete(resultsByShardIndex)
                          : result.completeExceptionally(failure);
                });
    return result;
  }

  /** Repeats the request for one ID shard until a node has uploaded that. */
  private final class UploadPoll {
    final CompletableFuture<Boolean> done = new CompletableFuture<>();
    private final Map<Integer, ShardBackup> resultsByShardIndex;
    private final CompletableFuture<?> result;
    private BackupRequest request;
    private int attemptCount;
    private long stepCount;

    UploadPoll(
        BackupRequest request,
        Map<Integer, ShardBackup> resultsByShardIndex,
        CompletableFuture<?> result) {
      this.request = request;
      this.resultsByShardIndex = resultsByShardIndex;
      this.result = result;
    }

    void startAttempt() {
      attemptCount++;
      request = request.withUploadId(scheduler.getRandom().nextLong());
      sendRequest();
    }

    private void sendRequest() {
      long nowNanos = scheduler.nanoTime();
      long groupId = Ids.getShardGroupId(request.shardIndex());
      caller.callLeader(
          groupId,
          () -> caller.isLeaderUnresponsive(groupId) ? request.withUnreachableLeader() : request,
          nowNanos,
          nowNanos + POLL_TIMEOUT_NANOS,
          result::isDone,
          outcome -> handleReply(outcome.reply()));
    }

    private void handleReply(Message reply) {
      switch (reply) {
        case BackupProgress progress -> handleProgress(progress);
        case CollectionChanged changed
            when changed.record().state() != CollectionRecord.State.ACTIVE ->
            done.complete(false);
        default -> fail(Replies.toError(reply).toException());
      }
    }

    private void handleProgress(BackupProgress progress) {
      ShardBackup shard = progress.result();
      if (shard != null || progress.stepCount() > stepCount) {
        lastProgressNanos = scheduler.nanoTime();
      }
      stepCount = progress.stepCount();
      if (shard != null) {
        resultsByShardIndex.put(request.shardIndex(), shard);
        done.complete(true);
      } else if (!progress.failure().isEmpty() && attemptCount < MAX_ATTEMPT_COUNT) {
        scheduler.schedule(RETRY_DELAY_NANOS << (attemptCount - 1), this::startAttempt);
      } else if (!progress.failure().isEmpty()) {
        fail(new CoppiceException(ErrorCode.UNAVAILABLE, progress.failure()));
      } else if (scheduler.nanoTime() - lastProgressNanos > MAX_STALL_NANOS) {
        fail(
            new CoppiceException(
                ErrorCode.DEADLINE_EXCEEDED,
                "no upload has advanced for 10 minutes; check that the nodes can reach the"
                    + " target"));
      } else {
        sendRequest();
      }
    }

    /** Fails the backup at once, which also ends the other polls. */
    private void fail(CoppiceException failure) {
      result.completeExceptionally(failure);
      done.completeExceptionally(failure);
    }
  }
}
