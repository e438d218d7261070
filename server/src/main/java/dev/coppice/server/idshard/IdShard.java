package dev.coppice.server.idshard;

import static dev.coppice.protocol.runtime.Invariants.checkState;
import static java.util.Objects.requireNonNull;

import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.schema.Added;
import dev.coppice.server.message.RecoveryCall.Refill;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.replica.ForeignEntryException;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.NodeContext;
import dev.coppice.server.write.order.WriteOrder;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of an ID shard: {@code id -> (version, vector, payload)}, the open intents and
 * the sessions.
 */
public final class IdShard implements StateMachine {
  /**
   * The stored form of everything but the rows.
   *
   * @param writeEndIndex see {@link WriteOrder#getWriteEndIndex}
   */
  record Metadata(
      long lastVersion,
      List<Intent> openIntents,
      SessionTable.Image sessions,
      @Added long writeEndIndex,
      @Added @Nullable CollectionRecord record,
      @Added ShardImport.@Nullable Image fence) {}

  /** The shards of a collection share this fraction of the write memory for surplus sessions. */
  private static final int SESSION_MEMORY_DIVISOR = 4;

  private static final RecordCodec<Metadata> METADATA_CODEC = RecordCodec.of(Metadata.class);
  private static final OkReply OK = new OkReply();
  private static final ErrorReply OUTDATED_STEP =
      new ErrorReply(ErrorCode.CONFLICT, "the import has ended, or has stored another part");

  private final NodeContext context;
  private final CollectionSpec collection;
  private final int shardIndex;
  private final ClusterMap map;
  private final int dimension;
  private final PointStore rows;
  private final SessionTable sessions;
  private final WriteOrder order;

  /** In increasing order of version. */
  private final Long2ObjectLinkedOpenHashMap<Intent> openByVersion =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private final Long2ObjectMap<Intent> openById = new Long2ObjectOpenHashMap<>(0);
  private Consumer<Intent> intentListener = _ -> {};
  private @Nullable CollectionRecord record;
  private @Nullable ShardImport runningImport;
  private Fields enforcedFields;
  private long lastVersion;
  private long intentBytes;

  public IdShard(
      NodeContext context,
      CollectionSpec collection,
      int shardIndex,
      byte[] encodedMetadata,
      List<PointStore> stores) {
    this.context = context;
    this.collection = collection;
    this.shardIndex = shardIndex;
    map = context.map();
    enforcedFields = map.getCollections().getRecord(collection.id()).fields().initial();
    dimension = collection.dimension();
    sessions =
        new SessionTable(
            context.tuning().writeMemoryBytes()
                / SESSION_MEMORY_DIVISOR
                / Math.max(collection.shardCount(), context.getSettings().shardCount()));
    rows = stores.isEmpty() ? context.createStore(collection, false) : stores.getFirst();
    order = new WriteOrder(shardIndex, context.map(), context.caches().recentWrites());
    if (encodedMetadata.length > 0) {
      Metadata metadata = METADATA_CODEC.decode(encodedMetadata);
      lastVersion = metadata.lastVersion();
      order.recordSnapshot(metadata.writeEndIndex());
      order.recordRestoredRows(lastVersion);
      metadata.openIntents().forEach(this::openIntent);
      sessions.load(metadata.sessions());
      storeRecord(metadata.record());
      ShardImport.Image fence = metadata.fence();
      if (fence != null) {
        runningImport =
            new ShardImport(
                fence,
                stores.isEmpty() ? context.createStore(collection, false) : stores.getLast());
      }
    }
  }

  /** Returns the rows, which already reflect the open intents. */
  public PointStore getRows() {
    return rows;
  }

  /** Returns how many writes have changed a point. */
  public long getLastVersion() {
    return lastVersion;
  }

  public CollectionSpec getCollection() {
    return collection;
  }

  @Override
  public long getSessionBytes() {
    return sessions.getHeapBytes();
  }

  /** Counts, scrolls and deletes by filter read these columns. */
  @Override
  public Fields getColumnFields() {
    return enforcedFields;
  }

  /** Returns the fields whose types each payload of the next batch must have. */
  public Fields getEnforcedFields() {
    return enforcedFields;
  }

  /** Returns the latest record of the collection in this log, if it has one. */
  public @Nullable CollectionRecord getRecord() {
    return record;
  }

  private void storeRecord(@Nullable CollectionRecord newRecord) {
    if (newRecord != null && (record == null || newRecord.version() > record.version())) {
      record = newRecord;
      enforcedFields = newRecord.fields().getEnforced();
      map.learnFacts(List.of(newRecord));
    }
  }

  /** Returns the import that fences the shard, if any. */
  public @Nullable ShardImport getImport() {
    return runningImport;
  }

  /** Returns the version of all rows of the running import, until it is committed. */
  public long getImportVersion() {
    return lastVersion + 1;
  }

  /** Brings the shard to the stage of the import in its record. */
  private void followImport(long index) {
    BulkImport state = record == null ? BulkImport.NONE : record.getImport();
    ShardImport current = runningImport;
    boolean isFilling = state.stage() == BulkImport.Stage.FILLING;
    if (current != null
        && (current.getImportId() != state.id() || !(state.canAbort() || isFilling))) {
      current.getStagedRows().close();
      if (current.isCommitted() && current.getImportId() == state.id() && state.isAborted()) {
        rows.close(); // A rebuilt directory did not know of the commit, and so no cell was filled.
      }
      current = null;
    }
    // A shard that a repair has rebuilt first meets the import in any stage.
    if (current == null
        && (isFilling || (state.canAbort() && rows.getRowCount() == 0 && openById.isEmpty()))) {
      current = ShardImport.create(state, context.createStore(collection, false));
    }
    if (current != null && isFilling && !current.isCommitted()) {
      current.commitRows(rows);
      lastVersion = getImportVersion();
      order.recordImport(index);
    }
    runningImport = current;
  }

  public int getShardIndex() {
    return shardIndex;
  }

  public SessionTable getSessions() {
    return sessions;
  }

  /** Returns whether a repair has rebuilt the shard, and lost sessions that have not expired. */
  public boolean hasLostSessions() {
    return wasRebuilt() && sessions.isWithinFirstRetention();
  }

  /** Returns whether any repair has replaced the shard's group. Only that loses its sessions. */
  public boolean wasRebuilt() {
    return lastVersion >= ShardRepair.createFirstVersion(1);
  }

  /** Returns whether a request without a date may be the retry of one whose session is gone. */
  public boolean mayHaveForgottenRequest(String clientId, long sequence) {
    return !sessions.hasSession(clientId)
        && (hasLostSessions()
            || sessions.mayHaveExpired(clientId, sequence)
            || (wasRebuilt() && !sessions.isKnownToBeNew(clientId, sequence)));
  }

  public WriteOrder getOrder() {
    return order;
  }

  public Collection<Intent> getOpenIntents() {
    return openByVersion.values();
  }

  public @Nullable Intent findOpenIntent(long id) {
    return openById.get(id);
  }

  public boolean isOpen(Intent intent) {
    return openByVersion.containsKey(intent.version());
  }

  public void setIntentListener(Consumer<Intent> intentListener) {
    this.intentListener = intentListener;
  }

  /** Returns which versions up to {@code version} have completed. */
  public Watermark createWatermark(long version) {
    var openVersions = new LongArrayList();
    for (LongIterator iterator = openByVersion.keySet().iterator(); iterator.hasNext(); ) {
      long openVersion = iterator.nextLong();
      if (openVersion > version) {
        break;
      }
      openVersions.add(openVersion);
    }
    return new Watermark(shardIndex, version, openVersions.toLongArray());
  }

  @Override
  public Message apply(long index, byte[] command, PointStore attachment) {
    return applyImportStep(
        requireNonNull(ShardBatch.CODEC.decode(command).importStep()), attachment);
  }

  private Message applyImportStep(ImportStep step, @Nullable PointStore partRows) {
    return runningImport != null && runningImport.applyStep(step, partRows, getImportVersion())
        ? OK
        : OUTDATED_STEP;
  }

  @Override
  public Message apply(long index, byte[] command) {
    ShardBatch batch = ShardBatch.CODEC.decode(command);
    ImportStep importStep = batch.importStep();
    if (importStep != null) {
      return applyImportStep(importStep, null);
    }
    checkBatch(batch);
    storeRecord(batch.record());
    Refill refill = batch.refill();
    if (refill != null) {
      followImport(index);
      lastVersion = Math.max(lastVersion, refill.maxVersion());
      order.recordRestoredRows(lastVersion);

      return ShardRepair.applyRefill(refill.changes(), rows);
    }
    var acceptedIds = new ArrayList<long[]>(batch.writes().size());
    for (ShardBatch.AcceptedWrite accepted : batch.writes()) {
      acceptedIds.add(accepted.ids());
    }
    order.recordBatch(index, acceptedIds);
    sessions.advanceClock(batch.elapsedMillis());
    sessions.applyCountBound(batch.sessionCountBound());
    for (long version : batch.completedVersions()) {
      Intent intent = requireNonNull(openByVersion.remove(version));
      openById.remove(intent.id());
      intentBytes -= intent.estimateHeapBytes();
    }
    var deletedIds = new LongArrayList();
    var unchangedIds = new LongArrayList();
    for (ShardBatch.AcceptedWrite accepted : batch.writes()) {
      sessions.recordAcceptance(accepted);
      boolean isDelete = accepted.vectors().length == 0;
      for (int row = 0; row < accepted.ids().length; row++) {
        long id = accepted.ids()[row];
        Row old = accepted.isAbsent(row) ? null : rows.find(id);
        if (isDelete) {
          writePoint(id, old, null, Row.NO_PAYLOAD);
          deletedIds.add(id);
        } else if (!writePoint(
            id,
            old,
            Arrays.copyOfRange(accepted.vectors(), row * dimension, (row + 1) * dimension),
            accepted.getPayload(row))) {
          unchangedIds.add(id);
        }
      }
    }
    if (batch.record() != null) {
      followImport(index);
    }
    order.recordEffects(index, lastVersion, deletedIds.toLongArray(), unchangedIds.toLongArray());
    return OK;
  }

  /** Throws unless {@code batch} completes only open intents, and writes only ids without one. */
  private void checkBatch(ShardBatch batch) {
    for (long version : batch.completedVersions()) {
      if (!openByVersion.containsKey(version)) {
        throw new ForeignEntryException(
            "it completes version=%d, which is not open".formatted(version));
      }
    }
    LongSet completedVersions = null;
    for (ShardBatch.AcceptedWrite accepted : batch.writes()) {
      for (long id : accepted.ids()) {
        Intent intent = openById.get(id);
        if (intent == null) {
          continue;
        }
        if (completedVersions == null) {
          completedVersions = new LongOpenHashSet(batch.completedVersions());
        }
        if (!completedVersions.contains(intent.version())) {
          throw new ForeignEntryException(
              "it writes id=%s, which has an open intent".formatted(Long.toUnsignedString(id)));
        }
      }
    }
  }

  @Override
  public void recordAppend(long firstIndex) {
    order.recordAppend(firstIndex);
  }

  @Override
  public byte[] saveMetadata() {
    return METADATA_CODEC.encode(
        new Metadata(
            lastVersion,
            List.copyOf(openByVersion.values()),
            sessions.save().restrictToLevel(map.getFeatureLevel()),
            order.getWriteEndIndex(),
            record,
            runningImport == null ? null : runningImport.save()));
  }

  @Override
  public List<PointStore> getStores() {
    return runningImport == null ? List.of(rows) : List.of(rows, runningImport.getStagedRows());
  }

  @Override
  public boolean hasUnfinishedWork() {
    return !openById.isEmpty();
  }

  @Override
  public BooleanSupplier trackOpenWork() {
    long version = lastVersion;
    return () -> openByVersion.isEmpty() || openByVersion.firstLongKey() > version;
  }

  @Override
  public long[] findLookupIds(byte[] command) {
    return ShardBatch.CODEC.decode(command).writes().stream()
        .flatMapToLong(
            accepted ->
                IntStream.range(0, accepted.ids().length)
                    .filter(row -> !accepted.isAbsent(row))
                    .mapToLong(row -> accepted.ids()[row]))
        .toArray();
  }

  @Override
  public boolean hasInsertions(byte[] command) {
    ShardBatch batch = ShardBatch.CODEC.decode(command);
    return batch.refill() != null
        || batch.writes().stream().anyMatch(accepted -> accepted.vectors().length > 0);
  }

  @Override
  public long getIntentBytes() {
    return intentBytes;
  }

  /** Returns whether the write changes the point. */
  private boolean writePoint(
      long id, @Nullable Row old, float @Nullable [] vector, byte[] payload) {
    if (openById.containsKey(id)) {
      checkState(false, "an id has two open intents (shardIndex, id)", shardIndex, id);
    }
    if (old == null ? vector == null : vector != null && old.hasContent(vector, payload)) {
      return false;
    }
    Row row = vector == null ? null : new Row(id, lastVersion + 1, vector, payload);
    Intent intent = Intent.create(id, ++lastVersion, row, old);
    if (old != null) {
      rows.remove(id, old.version());
    }
    if (row != null) {
      rows.insertNew(row);
    }
    openIntent(intent);
    intentListener.accept(intent);
    return true;
  }

  private void openIntent(Intent intent) {
    openByVersion.put(intent.version(), intent);
    openById.put(intent.id(), intent);
    intentBytes += intent.estimateHeapBytes();
  }
}
