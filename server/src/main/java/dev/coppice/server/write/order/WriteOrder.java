package dev.coppice.server.write.order;

import static java.util.Objects.requireNonNull;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.message.WritePrecondition;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.server.write.order.ThinnedHistory.Sample;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What one replica of an ID shard knows of the order in which the accepted writes started. It
 * issues tokens and checks them. It is not replicated state: a replica that knows less only finds
 * more rows stale.
 */
public final class WriteOrder {
  /**
   * A position on the node's write counter and in the shard's log. Either part suffices to prove
   * that a write started before a token was issued.
   */
  private record Position(long counter, long logIndex) {
    boolean mayPrecede(long startCounter, long writeLogIndex) {
      return startCounter >= counter && writeLogIndex > logIndex;
    }
  }

  static final long NO_LOG_INDEX = -1;

  private static final long FIRST_LOG_INDEX = 1;

  private static final long NO_COUNTER = Long.MIN_VALUE;
  private static final int VERSION_SAMPLE_BYTES = 64;

  private final int shardIndex;
  private final int collectionId;
  private final ClusterMap map;
  private final RecentWrites recentWrites;
  private final WriteCounter counter;

  /** The writes up to each version had started by that position. */
  private final ThinnedHistory<Position> positionsByVersion;

  /** When the entries from each index on were appended. A follower may apply them much later. */
  private final NavigableMap<Long, Long> appendCountersByIndex = new TreeMap<>();

  /** Whether the shard may have had writes that this replica has not applied from the log. */
  private boolean hasUnrecordedWrites;

  /** Those writes had started by this counter. */
  private final long creationCounter;

  /** Those writes are in no later entry. Without a snapshot's record, the first batch bounds it. */
  private long unrecordedLogIndex = Long.MAX_VALUE;

  private List<long[]> lastBatchIds = List.of();
  private long writeEndIndex = FIRST_LOG_INDEX;

  /** The last import may have written any id. It had started by this position. */
  private Position importPosition = new Position(NO_COUNTER, NO_LOG_INDEX);

  private long lastLogIndex;
  private long lastAppendCounter;

  public WriteOrder(int shardIndex, ClusterMap map, RecentWrites recentWrites) {
    this.shardIndex = shardIndex;
    collectionId = Ids.getCollectionId(Ids.getShardGroupId(shardIndex));
    this.map = map;
    this.recentWrites = recentWrites;
    counter = recentWrites.getCounter();

    creationCounter = counter.nextValue();
    positionsByVersion =
        new ThinnedHistory<>(
            () ->
                recentWrites.getShardTokens().getMaxHistoryBytes(shardIndex)
                    / VERSION_SAMPLE_BYTES);
  }

  /**
   * Returns an index from which on the applied entries have no write, or 0 if none is known. A
   * snapshot stores it, so that a token from after the last write stays valid on a restored
   * replica.
   */
  public long getWriteEndIndex() {
    return writeEndIndex;
  }

  /** Records that the replica starts from a snapshot, whose writes it has not seen. */
  public void recordSnapshot(long storedWriteEndIndex) {
    writeEndIndex = storedWriteEndIndex;
    hasUnrecordedWrites = writeEndIndex != FIRST_LOG_INDEX;
    if (writeEndIndex > FIRST_LOG_INDEX) {
      unrecordedLogIndex = writeEndIndex - 1;
    }
  }

  public void recordAppend(long firstIndex) {
    appendCountersByIndex.tailMap(firstIndex).clear();
    appendCountersByIndex.put(firstIndex, counter.nextValue());
  }

  /**
   * Records an applied batch, given the ids of each of its writes. {@code logIndex} 0 stands for a
   * trial on a copy of the shard.
   */
  public void recordBatch(long logIndex, List<long[]> acceptedIds) {
    if (logIndex == 0) {
      return;
    }
    unrecordedLogIndex = Math.min(unrecordedLogIndex, logIndex - 1);
    lastLogIndex = logIndex;
    if (!acceptedIds.isEmpty()) {
      writeEndIndex = logIndex + 1;
    }
    Map.Entry<Long, Long> append = appendCountersByIndex.floorEntry(logIndex);
    if (append != null) {
      appendCountersByIndex.headMap(append.getKey()).clear();
    }
    // Any other entry was in the log when the replica started.
    lastAppendCounter = append == null ? creationCounter : append.getValue();
    lastBatchIds = acceptedIds;
    for (long[] ids : acceptedIds) {
      recentWrites.allWrites.recordAcceptance(collectionId, logIndex, lastAppendCounter, ids);
    }
    // The node's HTTP tokens then cover this batch, whichever node its writes came through. A
    // follower can apply one after the deletion of its collection has freed those tokens.
    if (!map.getCollections().isDeleted(collectionId)) {
      recentWrites.getShardTokens().mergeToken(shardIndex, createToken(WriteToken.UNKNOWN_START));
    }
  }

  /** Records the rows that this replica did not get from a batch, up to {@code lastVersion}. */
  public void recordRestoredRows(long lastVersion) {
    // The last rule of isStale covers them.
    positionsByVersion.addSample(lastVersion, new Position(NO_COUNTER, NO_LOG_INDEX));
  }

  /** Records that the entry at {@code logIndex} has committed an import. */
  public void recordImport(long logIndex) {
    if (logIndex != 0) {
      importPosition = new Position(counter.nextValue(), logIndex);
      writeEndIndex = logIndex + 1;
    }
  }

  /** Follows {@link #recordBatch} with what the batch did. */
  public void recordEffects(
      long logIndex, long lastVersion, long[] deletedIds, long[] unchangedIds) {
    if (logIndex == 0) {
      return;
    }
    positionsByVersion.addSample(lastVersion, new Position(lastAppendCounter, logIndex));
    // Every earlier write of these ids had started by the append, also one that has been dropped.
    recentWrites.deletes.recordAcceptance(collectionId, logIndex, lastAppendCounter, deletedIds);
    recentWrites.unchangedUpserts.recordAcceptance(
        collectionId, logIndex, lastAppendCounter, unchangedIds);
  }

  /**
   * Replaces the append of an acceptance of the last batch by the earlier bound that its leader
   * knows, so that the writes that queued behind it are not stale.
   */
  public void setStartCounter(int writeIndex, long startCounter) {
    recentWrites.allWrites.setStartCounter(
        collectionId, lastLogIndex, startCounter, lastBatchIds.get(writeIndex));
  }

  /** Records that the leader has accepted a write of the last batch for {@code request}. */
  public void recordRequest(int writeIndex, WriteRequest request) {
    WritePrecondition precondition = request.requirePrecondition();
    if (!precondition.followsOwnWrites()) {
      return;
    }
    recentWrites.allWrites.setOrigin(
        collectionId, lastLogIndex, createOrigin(request), lastBatchIds.get(writeIndex));
  }

  private WriteTable.Origin createOrigin(WriteRequest request) {
    Position token = findPosition(request.requirePrecondition());
    long clientHash =
        request
            .clientId()
            .chars()
            .asLongStream()
            .reduce(0, (hash, next) -> HashCommon.murmurHash3(hash + next));
    return new WriteTable.Origin(clientHash, request.sequence(), token.counter(), token.logIndex());
  }

  /**
   * Returns whether the last write of {@code id} is an earlier one of the request's client, under a
   * token that is no later. Every write of the id then started before the request's caller left.
   */
  public boolean followsOwnWrite(WriteRequest request, long id) {
    WriteTable.Origin last = recentWrites.allWrites.findOrigin(collectionId, id);
    if (last == null || !request.requirePrecondition().followsOwnWrites()) {
      return false;
    }
    WriteTable.Origin next = createOrigin(request);
    WriteTable.Entry entry = requireNonNull(recentWrites.allWrites.findEntry(collectionId, id));
    return importPosition.logIndex() < entry.logIndex()
        && last.clientHash() == next.clientHash()
        && last.sequence() < next.sequence()
        && last.tokenCounter() <= next.tokenCounter()
        && last.tokenLogIndex() <= next.tokenLogIndex();
  }

  /** Returns a counter by which a request that arrives now had started. */
  public long recordArrival(WritePrecondition precondition) {
    long arrivalCounter = counter.nextValue();
    WriteToken latest = precondition.latestToken();
    return precondition.isRenewed() && isOwnToken(latest)
        ? Math.min(arrivalCounter, latest.requestStartCounter())
        : arrivalCounter;
  }

  /** Returns a counter by which the recorded writes of {@code id} had started. */
  public long getLastStartCounter(long id) {
    WriteTable.Entry entry = recentWrites.allWrites.findEntry(collectionId, id);
    return entry == null ? NO_COUNTER : entry.startCounter();
  }

  public WriteToken createToken(long requestStartCounter) {
    return new WriteToken(
        counter.getRunId(),
        counter.nextValue(),
        requestStartCounter,
        getRecoveryVersion(),
        lastLogIndex);
  }

  /**
   * Returns whether {@code id} may have had a write that started after the token was issued. For a
   * final precondition, which no new token can help, {@link #mayHaveDroppedWrite} must be checked
   * too.
   */
  public boolean isStale(WritePrecondition precondition, long id) {
    Position token = findPosition(precondition);
    if (hasLaterEntry(token, id, recentWrites.allWrites)
        || token.mayPrecede(importPosition.counter(), importPosition.logIndex())
        || (!precondition.isFinal() && precedesHorizon(token, recentWrites.allWrites))) {
      return true;
    }
    // A token from before the shard existed may be of a deleted collection with the same name.
    if (collectionId != CollectionSpec.DEFAULT_ID
        && token.mayPrecede(creationCounter, /* writeLogIndex= */ 0)) {
      return true;
    }
    // A rebuilt shard starts with an empty log, although its predecessor had writes.
    return (hasUnrecordedWrites || getRecoveryVersion() > 0)
        && token.mayPrecede(creationCounter, unrecordedLogIndex);
  }

  /**
   * Returns whether {@code id}, whose stored state is {@code row}, may have had a write that
   * started after the token and that the table of all writes has dropped. The last write of an
   * absent id was a delete. That of a present one left its version or changed nothing.
   */
  public boolean mayHaveDroppedWrite(WritePrecondition precondition, long id, @Nullable Row row) {
    Position token = findPosition(precondition);
    if (!precedesHorizon(token, recentWrites.allWrites)) {
      return false;
    }
    WriteTable table = row == null ? recentWrites.deletes : recentWrites.unchangedUpserts;
    return hasLaterEntry(token, id, table)
        || precedesHorizon(token, table)
        || (row != null && precedesVersion(token, row.version()));
  }

  /** Returns whether a recorded write of {@code id} may have started after the token. */
  public boolean hasLaterEntry(WritePrecondition precondition, long id) {
    return hasLaterEntry(findPosition(precondition), id, recentWrites.allWrites);
  }

  private boolean precedesVersion(Position token, long version) {
    Sample<Position> sample = positionsByVersion.findCeiling(version);
    return sample == null || token.mayPrecede(sample.value().counter(), sample.value().logIndex());
  }

  private boolean precedesHorizon(Position token, WriteTable table) {
    return table.hasDroppedWrites() && token.mayPrecede(table.getHorizonCounter(), lastLogIndex);
  }

  private boolean hasLaterEntry(Position token, long id, WriteTable table) {
    WriteTable.Entry entry = table.findEntry(collectionId, id);
    return entry != null && token.mayPrecede(entry.startCounter(), entry.logIndex());
  }

  /** Returns a position at which the caller had not stopped waiting. */
  private Position findPosition(WritePrecondition precondition) {

    WriteToken token = precondition.token();
    long tokenCounter = isOwnToken(token) ? token.counter() : NO_COUNTER;
    boolean isOfThisLog = token.runId() != 0 && token.recoveryVersion() == getRecoveryVersion();
    return new Position(tokenCounter, isOfThisLog ? token.logIndex() : NO_LOG_INDEX);
  }

  private boolean isOwnToken(WriteToken token) {
    return token.runId() == counter.getRunId();
  }

  private long getRecoveryVersion() {
    return map.getRecovery().version();
  }
}
