package dev.coppice.bench.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.client.PointBatch;
import dev.coppice.client.Query;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Filter;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Arrays;

/**
 * A filter that {@code percent} of the points match. Each payload has a hash of its point's id, so
 * the oracle knows the matches without the payloads.
 */
public record IdFilter(double percent) {
  public static final Field FIELD = new Field("rank", FieldType.INTEGER);
  public static final IdFilter ALL = new IdFilter(100);

  private static final int RANK_COUNT = 1_000_000;
  private static final int PAYLOAD_BYTES = 200;

  /** Returns an upsert of points with their payloads. */
  public static PointBatch createUpsert(long[] ids, float[] vectors) {
    return new PointBatch(
        ids, vectors, Arrays.stream(ids).mapToObj(IdFilter::createPayload).toList());
  }

  /** Adds no filter if every point matches. */
  public Query applyTo(Query query) {
    return percent == 100 ? query : query.withFilter(Filter.lessThan(FIELD.key(), getRankLimit()));
  }

  boolean matches(long id) {
    return getRank(id) < getRankLimit();
  }

  private long getRankLimit() {
    return Math.round(percent / 100 * RANK_COUNT);
  }

  private static long getRank(long id) {
    return Math.floorMod(HashCommon.murmurHash3(id), RANK_COUNT);
  }

  private static byte[] createPayload(long id) {
    String start = "{\"" + FIELD.key() + "\":" + getRank(id) + ",\"text\":\"";
    return (start + "x".repeat(PAYLOAD_BYTES - start.length() - 2) + "\"}").getBytes(UTF_8);
  }
}
