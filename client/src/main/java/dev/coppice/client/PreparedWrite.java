package dev.coppice.client;

import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.collection.Cosine;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.client.write.WriteTarget;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.Limits;
import it.unimi.dsi.fastutil.ints.IntList;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one call, with the results of the work that the calling thread has spared the I/O
 * thread.
 *
 * @param points with normalized payloads
 * @param checksFields false if only the ID shards check the types of the payloads
 * @param checkedRecord the payloads have the types of its fields
 * @param dividedRows the last row of each id, if the call may need several requests
 */
public record PreparedWrite(
    PointBatch points,
    boolean checksFields,
    @Nullable CollectionRecord checkedRecord,
    @Nullable IntList dividedRows) {

  /** Prepares a write that checks its payloads against {@code cachedRecord} if it can. */
  static PreparedWrite create(
      PointBatch points,
      @Nullable WriteIdentity identity,
      WriteCaller caller,
      @Nullable CollectionRecord cachedRecord) {
    PreparedWrite unchecked = createUnchecked(points, identity, caller);
    WriteTarget target = caller.getTarget();
    if (points.payloads().isEmpty() || (target == null && caller.hasCheckedPayloads())) {
      return unchecked;
    }
    CollectionRecord checkedRecord =
        target != null ? target.record() : findFittingRecord(points, cachedRecord);
    return new PreparedWrite(
        points, /* checksFields= */ true, checkedRecord, unchecked.dividedRows);
  }

  static PreparedWrite createUnchecked(
      PointBatch points, @Nullable WriteIdentity identity, WriteCaller caller) {
    IntList dividedRows = shouldDivide(points, identity, caller) ? points.findLastRows() : null;
    return new PreparedWrite(points, /* checksFields= */ false, null, dividedRows);
  }

  static boolean shouldDivide(
      PointBatch points, @Nullable WriteIdentity identity, WriteCaller caller) {
    return identity == null && caller.allowsDivision() && DividedWrite.exceedsRequestLimits(points);
  }

  /**
   * Throws for an invalid row that a single request, or a single ID shard, would find only after
   * others have stored theirs.
   */
  void checkRows(CollectionRoute route) {
    if (checksFields && !hasCheckedFields(route.record())) {
      checkFieldTypes(points, route.record());
    }
    if (dividedRows != null
        && route.isCosine()
        && points.getRowLength() == route.getSpec().dimension()) {
      Cosine.checkPoints(points.ids(), points.vectors(), points.getRowLength());
    }
  }

  private boolean hasCheckedFields(CollectionRecord record) {
    return checkedRecord != null
        && checkedRecord.getId() == record.getId()
        && checkedRecord.fields().declared().equals(record.fields().declared());
  }

  private static @Nullable CollectionRecord findFittingRecord(
      PointBatch points, @Nullable CollectionRecord record) {
    try {
      if (record != null) {
        checkFieldTypes(points, record);
      }
      return record;
    } catch (CoppiceException _) {
      return null;
    }
  }

  private static void checkFieldTypes(PointBatch points, CollectionRecord record) {
    Limits.checkFieldTypes(
        points.ids(), points.payloads(), record.fields().declared(), record.spec().partitionKey());
  }
}
