package dev.coppice.server.collection;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ImportMessage.ImportAction;
import dev.coppice.protocol.message.ImportMessage.ImportControl;
import dev.coppice.protocol.message.ImportMessage.ImportStatus;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.collection.RecordBroadcast.Scope;
import dev.coppice.server.message.CatalogMessage.RebuildConflict;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of the directory's leader that takes imports through their stages. The records show what
 * is unfinished, and the importers repeat their requests, so a new leader needs nothing of it.
 */
final class ImportCoordinator {
  /** The directory's log. */
  interface Log {
    /**
     * Proposes the state that {@code createState} returns for the record's next version, unless
     * another change or a repair is running.
     */
    void tryCommit(int collectionId, LongFunction<BulkImport> createState);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(ImportCoordinator.class);
  private static final String REBUILD_REASON = "the collection's routing tree is being rebuilt";

  private final NodeContext context;
  private final ClusterMap map;
  private final Log log;
  private final Map<Integer, StageRun> runsByCollectionId = new TreeMap<>();

  /** {@code map} is the directory's. */
  ImportCoordinator(NodeContext context, ClusterMap map, Log log) {
    this.context = context;
    this.map = map;
    this.log = log;
  }

  Message handleControl(ImportControl control) {
    CollectionRecord record = map.getCollections().findRecord(control.collectionId());
    if (record == null || record.state() != CollectionRecord.State.ACTIVE) {
      return new ErrorReply(ErrorCode.NOT_FOUND, "the collection was deleted");
    }
    trackImport(record);
    BulkImport state = record.getImport();
    StageRun run = runsByCollectionId.get(record.getId());
    if (run != null
        && state.key() == control.key()
        && state.importerCount() == control.importerCount()) {
      run.recordControl(control);
    } else if (control.action() == ImportAction.BEGIN && canBegin(record, control)) {
      log.tryCommit(
          record.getId(),
          version ->
              new BulkImport(
                  version,
                  control.key(),
                  control.importerCount(),
                  control.timeoutMillis(),
                  getRecoveryId(),
                  BulkImport.Stage.FENCING,
                  new long[0],
                  ""));
    }
    RecordBroadcast broadcast = run == null ? null : run.broadcast;
    return new ImportStatus(
        state,
        getRecoveryId(),
        broadcast == null ? 0 : NANOSECONDS.toMillis(broadcast.getStallNanos()),
        broadcast == null ? "" : broadcast.getLastFailure());
  }

  /** Starts the work of the stage in {@code record}, the latest, unless that is running. */
  void trackImport(CollectionRecord record) {
    BulkImport state = record.getImport();
    boolean isRunning = state.isRunning() && record.state() == CollectionRecord.State.ACTIVE;
    StageRun run = runsByCollectionId.get(record.getId());
    if (run != null && isRunning && run.importId == state.id() && run.stage == state.stage()) {
      return;
    }
    if (run != null) {
      runsByCollectionId.remove(record.getId());
      run.cancel();
    }
    if (run != null || isRunning) {
      LOGGER.info(
          "The import into collection {} is at stage {}{}",
          record.name(),
          state.stage(),
          state.isAborted() ? ", aborted because " + state.abortReason() : "");
    }
    if (isRunning) {
      runsByCollectionId.put(record.getId(), new StageRun(record));
    }
  }

  /** Call it periodically, and after each change of the records. */
  void advanceAll() {
    for (int collectionId : List.copyOf(runsByCollectionId.keySet())) {
      trackImport(map.getCollections().getRecord(collectionId));
    }
    List.copyOf(runsByCollectionId.values()).forEach(StageRun::advance);
  }

  void close() {
    runsByCollectionId.values().forEach(StageRun::cancel);
  }

  private boolean canBegin(CollectionRecord record, ImportControl control) {
    return !record.getImport().isRunning()
        && record.getImport().id() == control.importId()
        && record.fields().pending() == null;
  }

  private long getRecoveryId() {
    return context.map().getRecovery().getRunId();
  }

  /** One stage of one import. */
  private final class StageRun {
    final long importId;
    final BulkImport.Stage stage;
    @Nullable RecordBroadcast broadcast;
    private final int collectionId;
    private final long[] contactNanos;
    private final BitSet finishedImporters = new BitSet();
    private String abortReason = "";
    private boolean isBroadcastDone;

    StageRun(CollectionRecord record) {
      BulkImport state = record.getImport();
      collectionId = record.getId();
      importId = state.id();
      stage = state.stage();
      contactNanos = new long[state.importerCount()];
      Arrays.fill(contactNanos, context.nanoTime());
      Arrays.stream(state.finishedImporters()).forEach(index -> finishedImporters.set((int) index));
      switch (stage) {
        case FENCING -> startBroadcast(record, Scope.IMPORT_FENCE, this::endBroadcasts);
        case FILLING ->
            startBroadcast(
                record,
                Scope.ID_SHARDS,
                () -> startBroadcast(record, Scope.IMPORT_FILL, this::endBroadcasts));
        case RELEASING -> startBroadcast(record, Scope.ID_SHARDS, this::endBroadcasts);
        case LOADING, ENDED -> {}
      }
    }

    void recordControl(ImportControl control) {
      contactNanos[control.importerIndex()] = context.nanoTime();
      if (control.importId() == importId && control.action() == ImportAction.FINISH) {
        finishedImporters.set(control.importerIndex());
      } else if (control.importId() == importId && control.action() == ImportAction.ABORT) {
        abortReason = "importer %d has failed or was closed".formatted(control.importerIndex());
      }
      advance();
    }

    void advance() {
      BulkImport state = map.getCollections().getRecord(collectionId).getImport();
      BulkImport next =
          state.id() == importId && state.stage() == stage ? findNextState(state) : null;
      if (next != null) {
        log.tryCommit(collectionId, _ -> next);
      }
    }

    void cancel() {
      if (broadcast != null) {
        broadcast.cancel();
      }
    }

    private @Nullable BulkImport findNextState(BulkImport state) {
      String reason = state.canAbort() ? findAbortReason(state) : "";
      if (!reason.isEmpty()) {
        return state.withAbortReason(reason);
      }
      return switch (stage) {
        case FENCING -> isBroadcastDone ? state.withStage(BulkImport.Stage.LOADING) : null;
        case LOADING ->
            finishedImporters.cardinality() > state.finishedImporters().length
                ? state.withFinishedImporters(finishedImporters.stream().asLongStream().toArray())
                : null;
        case FILLING -> isBroadcastDone ? state.withStage(BulkImport.Stage.RELEASING) : null;
        case RELEASING -> isBroadcastDone ? state.withStage(BulkImport.Stage.ENDED) : null;
        case ENDED -> null;
      };
    }

    private String findAbortReason(BulkImport state) {
      if (state.recoveryId() != getRecoveryId()) {
        return "'coppice recover' has run, and may have lost its rows";
      }
      if (map.getTree(collectionId).getSuccessorId() != 0) {
        return REBUILD_REASON;
      }
      for (int index = 0; index < contactNanos.length; index++) {
        if (!finishedImporters.get(index)
            && context.nanoTime() - contactNanos[index]
                > MILLISECONDS.toNanos(state.timeoutMillis())) {
          return "importer %d was silent for timeoutMillis=%d"
              .formatted(index, state.timeoutMillis());
        }
      }
      return abortReason;
    }

    private void startBroadcast(CollectionRecord record, Scope scope, Runnable onDone) {
      var next =
          new RecordBroadcast(
              context,
              record,
              scope,
              conflict -> {
                if (conflict == null) {
                  onDone.run();
                } else {
                  abortReason =
                      conflict instanceof RebuildConflict
                          ? REBUILD_REASON
                          : "the collection is not empty";
                  advance();
                }
              });
      broadcast = next;
      next.start();
    }

    private void endBroadcasts() {
      isBroadcastDone = true;
      advance();
    }
  }
}
