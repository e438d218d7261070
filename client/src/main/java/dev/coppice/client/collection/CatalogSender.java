package dev.coppice.client.collection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.client.rpc.Replies;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.ReadCollections;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.CollectionMessage.CatalogReply;
import dev.coppice.protocol.message.CollectionMessage.CatalogRequest;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.CollectionMessage.RecordRequest;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.GroupCaller;
import dev.coppice.protocol.rpc.MapSynchronizer;
import dev.coppice.protocol.rpc.ReadTarget;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the operations on collections, fields and aliases, and merges the records in the replies.
 */
public final class CatalogSender {
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** A node gives up on the directory after 1.5 s. */
  private static final long ATTEMPT_TIMEOUT_NANOS = SECONDS.toNanos(2);

  private final Rpc rpc;
  private final Scheduler scheduler;
  private final ClusterMap map;
  private final MapSynchronizer synchronizer;
  private final GroupCaller caller;

  /** The highest version of the directory's map that a reply or the first map has had. */
  private volatile long knownVersion;

  public CatalogSender(Rpc rpc, ClusterMap map, MapSynchronizer synchronizer, GroupCaller caller) {
    this.rpc = rpc;
    this.map = map;
    this.synchronizer = synchronizer;
    this.caller = caller;
    scheduler = rpc.getScheduler();
    knownVersion = Math.max(map.getVersion(), CollectionRecord.IMPLICIT_VERSION);
  }

  /** Returns a caller that waits now, and later only while {@code isWaiting}. Thread-safe. */
  public CatalogCaller createCaller(BooleanSupplier isWaiting) {
    return new CatalogCaller(0, knownVersion, isWaiting);
  }

  /** Completes once {@code operation} has taken effect everywhere. */
  public CompletableFuture<@Nullable Void> runOperation(
      CatalogOperation operation, long deadlineNanos) {
    return runOperation(operation, CatalogCaller.WAITING, deadlineNanos);
  }

  /** The same, but it fails with a {@link StaleChangeException} if it could be late. */
  public CompletableFuture<@Nullable Void> runOperation(
      CatalogOperation operation, CatalogCaller origin, long deadlineNanos) {
    return runOperation(operation, origin, null, deadlineNanos);
  }

  /** The same, but it fails with {@code NOT_FOUND} unless its name stands for {@code expected}. */
  CompletableFuture<@Nullable Void> runOperation(
      CatalogOperation operation,
      CatalogCaller origin,
      @Nullable CollectionSpec expected,
      long deadlineNanos) {
    operation.checkArguments();
    var call = new Call(operation, origin, expected, deadlineNanos, () -> false);
    call.sendRequest();
    return call.future;
  }

  /** Returns the collections, sorted by name. */
  public CompletableFuture<List<CollectionInfo>> listCollections(long deadlineNanos) {
    CollectionTable collections = map.getCollections();
    return runOperation(ReadCollections.ALL, deadlineNanos)
        .thenApply(
            _ ->
                collections
                    .streamRecords()
                    .filter(record -> record.state() == CollectionRecord.State.ACTIVE)
                    .map(record -> CollectionInfo.create(record, collections))
                    .sorted(Comparator.comparing(CollectionInfo::name))
                    .toList());
  }

  /** Fails with {@code NOT_FOUND} if {@code name} stands for another than {@code expected}. */
  CompletableFuture<CollectionInfo> describeCollection(
      String name, @Nullable CollectionSpec expected, long deadlineNanos) {
    return runOperation(new ReadCollections(name, false), deadlineNanos)
        .thenApply(
            _ -> {
              CollectionRecord record = requireRecord(name);
              if (expected != null && record.getId() != expected.id()) {
                throw new CoppiceException(
                    ErrorCode.NOT_FOUND, "collection %s was deleted".formatted(name));
              }
              return CollectionInfo.create(record, map.getCollections());
            });
  }

  /**
   * Yields the record for a name that the map lacks. Any node may know it, but only the directory
   * can tell that it does not exist.
   */
  CompletableFuture<CollectionRecord> lookUpName(String name, long deadlineNanos) {
    CatalogOperation.checkName(name);
    var call =
        new Call(
            new ReadCollections(name, false),
            CatalogCaller.WAITING,
            /* expected= */ null,
            deadlineNanos,
            () -> map.getCollections().resolveName(name) != null);
    call.sendRequest();
    call.syncUntilDone();
    return call.future.thenApply(_ -> requireRecord(name));
  }

  /** Completes once the map has all facts up to {@code version}, which any node may supply. */
  public CompletableFuture<@Nullable Void> awaitMapVersion(long version, long deadlineNanos) {
    var future = new CompletableFuture<@Nullable Void>();
    pollMapVersion(version, deadlineNanos, future);
    return future;
  }

  private void pollMapVersion(
      long version, long deadlineNanos, CompletableFuture<@Nullable Void> future) {
    if (map.getVersion() >= version) {
      future.complete(null);
    } else if (scheduler.nanoTime() >= deadlineNanos) {
      future.completeExceptionally(
          new CoppiceException(
              ErrorCode.UNAVAILABLE,
              "no node has sent version=%d of the cluster map before the timeout"
                  .formatted(version)));
    } else {
      synchronizer.refresh(null);
      scheduler.schedule(RETRY_DELAY_NANOS, () -> pollMapVersion(version, deadlineNanos, future));
    }
  }

  /** Updates the record with all that was acknowledged, from one of the collection's ID shards. */
  CompletableFuture<@Nullable Void> confirmRecord(CollectionRoute route, long deadlineNanos) {
    var future = new CompletableFuture<@Nullable Void>();
    CollectionSpec spec = route.getSpec();
    int shardIndex = spec.getFirstShardIndex() + scheduler.getRandom().nextInt(spec.shardCount());
    caller.callReplica(
        Ids.getShardGroupId(shardIndex),
        /* costClass= */ 0,
        ReadTarget.REPLICA,
        (_, _, _, _) -> route.wrap(new RecordRequest(shardIndex)),
        deadlineNanos,
        outcome -> {
          if (outcome.reply() instanceof CatalogReply reply) {
            map.learnFacts(reply.facts());
            future.complete(null);
          } else if (outcome.reply() instanceof CollectionChanged) {
            future.complete(null);
          } else {
            future.completeExceptionally(Replies.toError(outcome.reply()).toException());
          }
        });
    return future;
  }

  private CollectionRecord requireRecord(String name) {
    CollectionRecord record = map.getCollections().resolveName(name);
    if (record == null) {
      throw new CoppiceException(ErrorCode.NOT_FOUND, "no collection or alias has name=" + name);
    }
    return record;
  }

  private final class Call {
    final CompletableFuture<@Nullable Void> future = new CompletableFuture<>();
    private final CatalogOperation operation;
    private final long deadlineNanos;
    private final BooleanSupplier isObsolete;
    private final CatalogCaller origin;
    private final @Nullable CollectionSpec expected;

    /** The name has stood for {@code expected} at this version. */
    private long checkedVersion;

    private long startVersion;
    private long provenVersion;

    Call(
        CatalogOperation operation,
        CatalogCaller origin,
        @Nullable CollectionSpec expected,
        long deadlineNanos,
        BooleanSupplier isObsolete) {
      this.operation = operation;
      this.deadlineNanos = deadlineNanos;
      this.isObsolete = isObsolete;
      this.origin = origin;
      this.expected = expected;
      startVersion = origin.startVersion();
      provenVersion = origin.provenVersion();
    }

    void sendRequest() {
      long remainingNanos = deadlineNanos - scheduler.nanoTime();
      if (remainingNanos <= 0) {
        future.completeExceptionally(createTimeoutError());
      } else if (expected != null && checkedVersion != startVersion) {
        checkCollection();
      } else if (!future.isDone()) {
        rpc.call(
            synchronizer.chooseAnyAddress(),
            new CatalogRequest(operation, startVersion, provenVersion),
            Math.min(remainingNanos, ATTEMPT_TIMEOUT_NANOS),
            /* failureCount= */ 2,
            this::handleReply);
      }
    }

    /** The directory notices each change of the name after {@code startVersion} itself. */
    private void checkCollection() {
      var _ =
          describeCollection(operation.name(), expected, deadlineNanos)
              .whenComplete(
                  (_, failure) -> {
                    if (failure == null) {
                      checkedVersion = startVersion;
                      sendRequest();
                    } else {
                      future.completeExceptionally(
                          scheduler.nanoTime() < deadlineNanos ? failure : createTimeoutError());
                    }
                  });
    }

    /** Gives the directory a head start, and then asks the nodes too. */
    void syncUntilDone() {
      scheduler.schedule(
          RETRY_DELAY_NANOS,
          () -> {
            if (!future.isDone()) {
              synchronizer.sync(synchronizer.chooseAnyAddress(), this::checkMap);
            }
          });
    }

    private void checkMap() {
      if (isObsolete.getAsBoolean()) {
        future.complete(null);
      }
      syncUntilDone();
    }

    private void handleReply(Message reply) {
      if (reply instanceof CatalogReply progress) {
        map.learnFacts(progress.facts());
        startVersion = progress.startVersion();
        knownVersion = Math.max(knownVersion, startVersion);
        if (progress.isDone()) {
          future.complete(null);
        } else if (origin.isWaiting().getAsBoolean()) {
          provenVersion = startVersion;
          sendRequest();
        } else if (progress.isStale()) {
          future.completeExceptionally(new StaleChangeException(operation.name(), startVersion));
        } else {
          sendRequest();
        }
      } else if (reply instanceof ErrorReply error && Replies.isFinal(error.code())) {
        future.completeExceptionally(error.toException());
      } else {
        scheduler.schedule(RETRY_DELAY_NANOS, this::sendRequest);
      }
    }

    private CoppiceException createTimeoutError() {
      if (startVersion == 0) {
        return caller.createTimeoutError(Ids.DIRECTORY, /* isUnreachable= */ true).toException();
      }
      return new CoppiceException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the change of name=%s has not finished before the timeout, and may continue; repeat the request to wait for it"
              .formatted(operation.name()));
    }
  }
}
