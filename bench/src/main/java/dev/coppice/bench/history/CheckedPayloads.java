package dev.coppice.bench.history;

import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.formats.Json;
import dev.coppice.geometry.Distance;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Filter;
import it.unimi.dsi.fastutil.HashCommon;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/**
 * The payloads of a recorded load. An upsert stores its own id and vector in the payload, so any
 * read shows whether a payload belongs to the version that it came with. An update sets the
 * payload's revision, which {@link RevisionChecker} follows.
 */
public final class CheckedPayloads {
  /** The revision of a payload that no update has changed. */
  public static final int FIRST_REVISION = 0;

  /** A float holds every revision below this. */
  public static final int REVISION_BOUND = 1 << 24;

  /** Stands for a payload that is missing, malformed, or that of another id or vector. */
  static final int MISMATCH = -1;

  /** A hash of the vector, so that the history tells which versions of a point match a filter. */
  public static final Field BUCKET_FIELD = new Field("bucket", FieldType.INTEGER);

  private static final int BUCKET_COUNT = 64;

  private record Content(long id, int[] vectorBits, int bucket, int revision) {
    float[] getVector() {
      float[] vector = new float[vectorBits.length];
      IntStream.range(0, vector.length)
          .forEach(index -> vector[index] = Float.intBitsToFloat(vectorBits[index]));
      return vector;
    }
  }

  private CheckedPayloads() {}

  public static PointBatch createUpsert(long[] ids, float[] vectors) {
    int dimension = vectors.length / ids.length;
    return new PointBatch(
        ids,
        vectors,
        IntStream.range(0, ids.length)
            .mapToObj(
                row ->
                    createPayload(
                        ids[row],
                        Arrays.copyOfRange(vectors, row * dimension, (row + 1) * dimension)))
            .toList());
  }

  public static byte[] createPayload(long id, float[] vector) {
    int[] bits =
        IntStream.range(0, vector.length)
            .map(index -> Float.floatToRawIntBits(vector[index]))
            .toArray();
    return Json.MAPPER.writeValueAsBytes(new Content(id, bits, getBucket(vector), FIRST_REVISION));
  }

  /**
   * Chooses by its vector whether a search is filtered, and how selectively. Returns null for half
   * of the vectors, and otherwise the number of buckets that match.
   */
  public static @Nullable Integer chooseBucketLimit(float[] vector) {
    int bucket = getBucket(vector);
    return bucket < BUCKET_COUNT / 2 ? null : 1 << (bucket % 6);
  }

  /**
   * Returns {@code query} for the payloads of the points in the first {@code bucketLimit} buckets,
   * or of all.
   */
  public static Query createQuery(Query query, @Nullable Integer bucketLimit) {
    return (bucketLimit == null
            ? query
            : query.withFilter(Filter.lessThan(BUCKET_FIELD.key(), bucketLimit)))
        .withPayload();
  }

  static int getBucket(float[] vector) {
    return Math.floorMod(HashCommon.murmurHash3(Arrays.hashCode(vector)), BUCKET_COUNT);
  }

  public static PointBatch createUpdate(long id, int revision) {
    byte[] payload = ("{\"revision\":" + revision + "}").getBytes(StandardCharsets.UTF_8);
    return new PointBatch(new long[] {id}, new float[0], List.of(payload));
  }

  /** Returns the event of a read of {@code points}, which have their vectors and payloads. */
  public static HistoryEvent.PayloadRead createRead(
      long startNanos, long endNanos, PointBatch points) {
    int dimension = points.getRowLength();
    int[] revisions = new int[points.ids().length];
    Arrays.setAll(
        revisions,
        row ->
            findRevision(
                points.ids()[row],
                points.getPayloadJson(row),
                vector ->
                    Arrays.equals(
                        vector,
                        0,
                        vector.length,
                        points.vectors(),
                        row * dimension,
                        (row + 1) * dimension)));
    return new HistoryEvent.PayloadRead(startNanos, endNanos, points.ids(), revisions);
  }

  /** Returns the event of the payloads of a search that has asked for them. */
  public static HistoryEvent.PayloadRead createRead(
      long startNanos, long endNanos, Query query, SearchResult result) {
    List<SearchResult.Neighbor> neighbors = result.neighbors();
    int[] revisions = new int[neighbors.size()];
    Arrays.setAll(
        revisions,
        index ->
            findRevision(
                neighbors.get(index).id(),
                index < result.payloads().size() ? result.payloads().get(index) : "{}",
                vector ->
                    Distance.computeSquaredDistance(query.vector(), vector)
                        == neighbors.get(index).squaredDistance()));
    return new HistoryEvent.PayloadRead(
        startNanos,
        endNanos,
        neighbors.stream().mapToLong(SearchResult.Neighbor::id).toArray(),
        revisions);
  }

  private static int findRevision(long id, String json, Predicate<float[]> isReadVector) {
    try {
      Content content = Json.MAPPER.readValue(json, Content.class);
      return content.id() == id
              && content.vectorBits() != null
              && isReadVector.test(content.getVector())
          ? content.revision()
          : MISMATCH;
    } catch (JacksonException _) {
      return MISMATCH;
    }
  }
}
