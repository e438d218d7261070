package dev.coppice.protocol.message;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.payload.Condition;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldReader;
import dev.coppice.payload.Fields;
import dev.coppice.payload.Filter;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.cluster.BulkImport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The limits on requests, and the checks that clients and nodes both apply. */
public final class Limits {
  public static final int MAX_DIMENSION = 4096;
  public static final int MAX_K = 10_000;
  public static final int MAX_POINTS_PER_REQUEST = 100_000;
  public static final int MAX_COMPONENTS_PER_REQUEST = 12 << 20;

  /** For the vectors and payloads together. With the ids, such a request fits a frame. */
  public static final int MAX_POINT_BYTES_PER_REQUEST = Float.BYTES * MAX_COMPONENTS_PER_REQUEST;

  /** A node looks these up in one turn of its event loop. A client divides a larger get. */
  public static final int MAX_IDS_PER_SHARD_GET = 1024;

  public static final int MAX_SCROLL_LIMIT = 10_000;
  public static final int MAX_TIMEOUT_MILLIS = 60_000;

  /** The most queries that one request may report as demand. */
  public static final int MAX_DEMAND_COUNT = 10_000;

  /**
   * About the longest pause of a credit, and so the time for which feedback on a queue is valid.
   */
  public static final long MAX_PAUSE_NANOS = 1_000_000_000;

  /** Demand that exceeds the served queries by less than this share is not an overload. */
  public static final double MIN_EXCESS_RATIO = 0.1;

  /** The longest wait in a scan queue. Refusing a later scan wastes the query's earlier work. */
  public static final long MAX_SCAN_DELAY_NANOS = 250_000_000;

  /** How long a search waits for an unavailable cell, over all of its attempts. */
  public static final long MAX_CELL_WAIT_NANOS = 3_000_000_000L;

  /** The least time that a cell gets to answer, after an outage has used up that wait. */
  public static final long MIN_CELL_WAIT_NANOS = 250_000_000;

  public static final int MAX_CLIENT_ID_LENGTH = 128;

  private Limits() {}

  /** Throws a {@link CoppiceException} unless the arguments form a valid search. */
  public static void checkSearch(float[] vector, int k, int dimension) {
    checkSearch(vector, k, MAX_K, dimension);
  }

  /** Like {@link #checkSearch}, on a node. A client adds 1 to {@code k} to learn if it cuts off. */
  public static void checkSearchRequest(float[] vector, int k, int dimension) {
    checkSearch(vector, k, MAX_K + 1, dimension);
  }

  private static void checkSearch(float[] vector, int k, int maxK, int dimension) {
    if (k < 1 || k > maxK) {
      throw createInvalidArgument("k=%d is outside the range 1 to %d".formatted(k, maxK));
    }
    if (vector.length != dimension) {
      throw createInvalidArgument(
          "vector has %d components, but the collection has dimension=%d"
              .formatted(vector.length, dimension));
    }
    int index = findNonFinite(vector);
    if (index >= 0) {
      throw createInvalidArgument("vector[%d]=%s is not finite".formatted(index, vector[index]));
    }
  }

  /** Throws a {@link CoppiceException} unless the points are valid and fit in one request. */
  public static void checkPoints(long[] ids, float[] vectors, int dimension) {
    checkPointCount(ids.length);
    if (vectors.length > MAX_COMPONENTS_PER_REQUEST) {
      throw new CoppiceException(
          ErrorCode.TOO_LARGE,
          "the request has %d vector components; the limit is %d"
              .formatted(vectors.length, MAX_COMPONENTS_PER_REQUEST));
    }
    checkVectors(ids, vectors, dimension);
  }

  /** Throws a {@link CoppiceException} unless {@code vectors} has one valid row per id. */
  public static void checkVectors(long[] ids, float[] vectors, int dimension) {
    if (vectors.length != (long) ids.length * dimension) {
      throw createInvalidArgument(
          "vectors has %d components for %d ids, but the collection has dimension=%d"
              .formatted(vectors.length, ids.length, dimension));
    }
    int index = findNonFinite(vectors);
    if (index >= 0) {
      throw createInvalidArgument(
          "point %d (id=%s): vector[%d]=%s is not finite"
              .formatted(
                  index / dimension,
                  Long.toUnsignedString(ids[index / dimension]),
                  index % dimension,
                  vectors[index]));
    }
  }

  /** Throws a {@link CoppiceException} unless there is a payload per id, or none, and all fit. */
  public static void checkPayloadSizes(long[] ids, float[] vectors, List<byte[]> payloads) {
    checkPayloadCount(ids, payloads);
    long byteCount = (long) Float.BYTES * vectors.length + countBytes(payloads);
    if (byteCount > MAX_POINT_BYTES_PER_REQUEST) {
      throw new CoppiceException(
          ErrorCode.TOO_LARGE,
          "the request has %d bytes of vectors and payloads; the limit is %d"
              .formatted(byteCount, MAX_POINT_BYTES_PER_REQUEST));
    }
  }

  public static void checkImporter(int importerIndex, int importerCount, long timeoutMillis) {
    if (importerIndex < 0
        || importerIndex >= importerCount
        || importerCount > BulkImport.MAX_IMPORTER_COUNT) {
      throw createInvalidArgument(
          "expected 0 <= importerIndex=%d < importerCount=%d <= %d"
              .formatted(importerIndex, importerCount, BulkImport.MAX_IMPORTER_COUNT));
    }
    if (timeoutMillis < BulkImport.MIN_TIMEOUT_MILLIS
        || timeoutMillis > BulkImport.MAX_TIMEOUT_MILLIS) {
      throw createInvalidArgument(
          "the import's timeout of %d ms is outside the range %d to %d"
              .formatted(
                  timeoutMillis, BulkImport.MIN_TIMEOUT_MILLIS, BulkImport.MAX_TIMEOUT_MILLIS));
    }
  }

  /** Without payloads, such a request would be a delete. */
  public static void checkUpdate(long[] ids, float[] vectors, List<byte[]> payloads) {
    if (vectors.length > 0 || payloads.size() != ids.length) {
      throw createInvalidArgument("a payload update needs one payload per id, and no vectors");
    }
  }

  public static void checkPayloadCount(long[] ids, List<byte[]> payloads) {
    if (!payloads.isEmpty() && payloads.size() != ids.length) {
      throw createInvalidArgument(
          "there are %d payloads for %d ids".formatted(payloads.size(), ids.length));
    }
  }

  /** Returns the total length of {@code payloads}. */
  public static long countBytes(List<byte[]> payloads) {
    long byteCount = 0;
    for (byte[] payload : payloads) {
      byteCount += payload.length;
    }
    return byteCount;
  }

  /** Returns the normalized payload of {@code id}, or throws a {@link CoppiceException}. */
  public static byte[] normalizePayload(long id, byte[] json) {
    try {
      return Payloads.normalize(json);
    } catch (IllegalArgumentException e) {
      throw createPayloadError(id, e);
    }
  }

  /** Throws a {@link CoppiceException} if a value in a payload lacks the type of its field. */
  public static void checkFieldTypes(
      long[] ids, List<byte[]> payloads, Fields fields, @Nullable Field partitionKey) {
    if (payloads.isEmpty() || fields.list().isEmpty()) {
      return;
    }
    var reader = new FieldReader(fields.list());
    for (int row = 0; row < payloads.size(); row++) {
      try {
        reader.check(payloads.get(row));
        if (partitionKey != null && reader.getValues(partitionKey).isArray()) {
          throw new IllegalArgumentException(
              "payload key %s is the partition_key, and cannot have an array"
                  .formatted(partitionKey.key()));
        }
      } catch (IllegalArgumentException e) {
        throw createPayloadError(ids[row], e);
      }
    }
  }

  public static CoppiceException createPayloadError(long id, IllegalArgumentException cause) {
    return createInvalidArgument(
        "id=%s: %s".formatted(Long.toUnsignedString(id), cause.getMessage()));
  }

  /** Returns {@code filter}, unless a delete with it could be meant to do something else. */
  public static Filter checkDeleteFilter(Filter filter) {
    if (!filter.hasCondition()) {
      throw createInvalidArgument("the filter of a delete needs at least one condition");
    }
    // Many JSON encoders write null for NaN or an invalid date.
    if (filter.hasNullBound()) {
      throw createInvalidArgument(
          "a range in the filter of a delete has null as a bound; give a value, or omit the bound");
    }
    return filter;
  }

  public static void checkPointCount(int pointCount) {
    if (pointCount > MAX_POINTS_PER_REQUEST) {
      throw new CoppiceException(
          ErrorCode.TOO_LARGE,
          "the request has %d points; the limit is %d"
              .formatted(pointCount, MAX_POINTS_PER_REQUEST));
    }
  }

  public static void checkMaxDistance(double maxDistance) {
    if (!(maxDistance >= 0)) {
      throw createInvalidArgument("max_distance=%s must be at least 0".formatted(maxDistance));
    }
  }

  /** Throws a {@link CoppiceException} unless {@code filter} is valid for these fields. */
  public static Condition bindFilter(Filter filter, Fields fields) {
    try {
      return filter.bind(fields);
    } catch (IllegalArgumentException e) {
      // The cause tells a client whether later fields could accept the filter.
      throw (CoppiceException) createInvalidArgument(String.valueOf(e.getMessage())).initCause(e);
    }
  }

  /** Throws a {@link CoppiceException} unless {@code condition} gives each key one type. */
  public static void checkCondition(@Nullable Condition condition) {
    try {
      var _ = condition == null ? Fields.NONE : new Fields(condition.listFields());
    } catch (IllegalArgumentException e) {
      throw createInvalidArgument("filter: " + e.getMessage());
    }
  }

  /** {@code maxCellCount} is 0 for no limit. */
  public static void checkMaxCellCount(int maxCellCount, boolean allowPartial) {
    if (maxCellCount < 0) {
      throw createInvalidArgument("max_cells=%d must be at least 1".formatted(maxCellCount));
    }
    if (maxCellCount > 0 && !allowPartial) {
      throw createInvalidArgument("max_cells=%d needs allow_partial".formatted(maxCellCount));
    }
  }

  public static void checkTimeout(long timeoutMillis) {
    if (timeoutMillis < 1 || timeoutMillis > MAX_TIMEOUT_MILLIS) {
      throw createInvalidArgument(
          "timeout_ms=%d is outside the range 1 to %d"
              .formatted(timeoutMillis, MAX_TIMEOUT_MILLIS));
    }
  }

  public static void checkWriteIdentity(String clientId, long sequence) {
    if (clientId.isEmpty() || clientId.length() > MAX_CLIENT_ID_LENGTH) {
      throw createInvalidArgument(
          "client_id has %d characters; it must have 1 to %d"
              .formatted(clientId.length(), MAX_CLIENT_ID_LENGTH));
    }
    if (!UTF_8.newEncoder().canEncode(clientId)) {
      throw createInvalidArgument("client_id has an unpaired surrogate; it must be valid Unicode");
    }
    if (sequence < 0) {
      throw createInvalidArgument("sequence=%d is negative".formatted(sequence));
    }
  }

  public static CoppiceException createInvalidArgument(String message) {
    return new CoppiceException(ErrorCode.INVALID_ARGUMENT, message);
  }

  private static int findNonFinite(float[] values) {
    for (int index = 0; index < values.length; index++) {
      if (!Float.isFinite(values[index])) {
        return index;
      }
    }
    return -1;
  }
}
