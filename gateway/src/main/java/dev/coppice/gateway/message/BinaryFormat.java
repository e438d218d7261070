package dev.coppice.gateway.message;

import static dev.coppice.protocol.message.Limits.createInvalidArgument;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.client.PointBatch;
import dev.coppice.client.QueryOptions;
import dev.coppice.client.SearchResult;
import dev.coppice.client.WriteIdentity;
import dev.coppice.gateway.cluster.Search;
import dev.coppice.gateway.cluster.Write;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Projection;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.regex.Pattern;

/**
 * The binary bodies for bulk data. All numbers are little-endian and there is no padding.
 *
 * <pre>
 * upsert   "CPUP", u32 version, u32 n, u32 dimension, i64 sequence, u32 client_id_bytes,
 *          client_id (UTF-8; empty for no identity), u64 ids[n], f32 vectors[n][dimension],
 *          in version 2 a JSON array of n payloads
 * points   "CPPT", u32 version, u32 n, u32 dimension (0 without vectors or points), u64 ids[n],
 *          f32 vectors[n][dimension], a JSON object with the payloads and the other fields
 * queries  "CPQU", u32 version, u32 n, u32 dimension, u32 k, u32 allow_partial (0 or 1),
 *          u32 timeout_ms (0 for the default), from version 2 f64 max_distance,
 *          f32 vectors[n][dimension], in version 3 a JSON array with the options of each search,
 *          or with one object for all
 * results  "CPRE", u32 version, u32 n, u32 m, u64 ids[m], f64 distances[m],
 *          {u32 neighbor_count, u32 cells_visited, u32 nodes_visited}[n],
 *          from version 2 u8 has_more[n],
 *          a JSON array that describes each failed or partial search, and in version 3 the others
 * </pre>
 */
public final class BinaryFormat {
  public static final String MEDIA_TYPE = "application/vnd.coppice.binary";

  private static final int VERSION = 1;
  private static final int UPSERT_VERSION = 2;
  private static final int DISTANCE_VERSION = 2;
  private static final int OPTIONS_VERSION = 3;
  private static final Pattern RESULTS_MEDIA_TYPE =
      Pattern.compile(
          Pattern.quote(MEDIA_TYPE) + "\\s*;\\s*version=([23])\\b", Pattern.CASE_INSENSITIVE);
  private static final int REQUEST_HEADER_BYTES = 28;
  private static final int RESULTS_HEADER_BYTES = 16;
  private static final SearchResult EMPTY_RESULT =
      new SearchResult.Exact(List.of(), new SearchResult.Stats(0, 0, 0));

  private record Shape(int version, int rowCount, int dimension) {
    long getVectorBytes() {
      return (long) rowCount * dimension * Float.BYTES;
    }
  }

  private BinaryFormat() {}

  public static Write.Upsert decodeUpsert(ByteBuf body) {
    Shape shape = readShape(body, "CPUP", UPSERT_VERSION, Limits.MAX_POINTS_PER_REQUEST);
    long sequence = body.readLongLE();
    int clientIdBytes = readInteger(body, "client_id_bytes", 0, 4 * Limits.MAX_CLIENT_ID_LENGTH);
    long fixedBytes = clientIdBytes + (long) shape.rowCount() * Long.BYTES + shape.getVectorBytes();
    boolean hasPayloads = shape.version() >= UPSERT_VERSION;
    if (!hasPayloads || body.readableBytes() < fixedBytes) {
      checkRemainingBytes(body, fixedBytes);
    }
    if (!ByteBufUtil.isText(body, body.readerIndex(), clientIdBytes, UTF_8)) {
      throw Limits.createInvalidArgument("client_id is not valid UTF-8");
    }
    String clientId = body.readCharSequence(clientIdBytes, UTF_8).toString();
    long[] ids = new long[shape.rowCount()];
    Arrays.setAll(ids, _ -> body.readLongLE());
    float[] vectors = new float[shape.rowCount() * shape.dimension()];
    ByteBuffer rowBuffer = createRowBuffer(shape);
    for (int row = 0; row < ids.length; row++) {
      readRow(body, rowBuffer, vectors, row * shape.dimension());
    }
    int[] rowLengths = new int[ids.length];
    Arrays.fill(rowLengths, shape.dimension());
    return new Write.Upsert(
        ids,
        vectors,
        rowLengths,
        hasPayloads
            ? JsonReader.readDocument(
                body, _ -> {}, reader -> WriteJson.decodePayloads(reader, ids))
            : List.of(),
        clientId.isEmpty() ? null : new WriteIdentity(clientId, sequence));
  }

  public static List<Search> decodeSearchBatch(ByteBuf body, IntConsumer reserveComponents) {
    Shape shape = readShape(body, "CPQU", OPTIONS_VERSION, HttpLimits.MAX_SEARCHES_PER_BATCH);
    int k = readInteger(body, "k", 1, Limits.MAX_K);
    boolean allowPartial = readInteger(body, "allow_partial", 0, 1) == 1;
    int timeoutMillis = readInteger(body, "timeout_ms", 0, Limits.MAX_TIMEOUT_MILLIS);
    Duration timeout = timeoutMillis == 0 ? null : Duration.ofMillis(timeoutMillis);
    boolean hasMaxDistance = shape.version() >= DISTANCE_VERSION;
    long arrayBytes = (hasMaxDistance ? Double.BYTES : 0) + shape.getVectorBytes();
    List<QueryOptions> options = List.of(QueryOptions.NONE);
    if (shape.version() >= OPTIONS_VERSION && body.readableBytes() >= arrayBytes) {
      ByteBuf json = body.slice().skipBytes((int) arrayBytes);
      options =
          JsonReader.readDocument(
              json,
              reserveComponents,
              reader -> SearchOptionFields.readList(reader, shape.rowCount()));
    } else {
      checkRemainingBytes(body, arrayBytes);
    }
    double maxDistance = hasMaxDistance ? body.readDoubleLE() : Double.POSITIVE_INFINITY;
    List<Search> searches = new ArrayList<>(shape.rowCount());
    ByteBuffer rowBuffer = createRowBuffer(shape);
    for (int row = 0; row < shape.rowCount(); row++) {
      float[] vector = new float[shape.dimension()];
      readRow(body, rowBuffer, vector, 0);
      searches.add(
          new Search(
              vector, 0, k, allowPartial, timeout, maxDistance, options.get(row % options.size())));
    }
    return searches;
  }

  /** Returns the highest version that {@code acceptHeader} asks for, or version 1. */
  public static ByteBuf encodeBatch(List<SearchOutcome> outcomes, String acceptHeader) {
    int version =
        RESULTS_MEDIA_TYPE
            .matcher(acceptHeader)
            .results()
            .mapToInt(match -> Integer.parseInt(match.group(1)))
            .max()
            .orElse(VERSION);
    boolean includesHasMore = version >= DISTANCE_VERSION;
    List<SearchResult> results =
        outcomes.stream()
            .map(
                outcome ->
                    outcome instanceof SearchOutcome.Success(SearchResult result)
                        ? result
                        : EMPTY_RESULT)
            .toList();
    int neighborCount = results.stream().mapToInt(result -> result.neighbors().size()).sum();
    int byteCount =
        RESULTS_HEADER_BYTES
            + neighborCount * (Long.BYTES + Double.BYTES)
            + results.size() * (3 * Integer.BYTES + (includesHasMore ? 1 : 0));
    byte[] bytes = new byte[byteCount];
    ByteBuffer output = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    output.put("CPRE".getBytes(US_ASCII)).putInt(version);
    output.putInt(results.size()).putInt(neighborCount);
    for (SearchResult result : results) {
      result.neighbors().forEach(neighbor -> output.putLong(neighbor.id()));
    }
    for (SearchResult result : results) {
      result.neighbors().forEach(neighbor -> output.putDouble(neighbor.distance()));
    }
    for (SearchResult result : results) {
      output.putInt(result.neighbors().size());
      output.putInt(result.stats().cellsVisited()).putInt(result.stats().nodesVisited());
    }
    if (includesHasMore) {
      results.forEach(result -> output.put((byte) (result.hasMore() ? 1 : 0)));
    }
    return Unpooled.wrappedBuffer(
        Unpooled.wrappedBuffer(bytes),
        JsonResponses.encodeTrailer(outcomes, version >= OPTIONS_VERSION));
  }

  public static ByteBuf encodePoints(
      PointBatch points, Projection projection, PointJson.Details details) {
    int idBytes = points.ids().length * Long.BYTES;
    ByteBuffer output =
        ByteBuffer.allocate(RESULTS_HEADER_BYTES + idBytes + points.vectors().length * Float.BYTES)
            .order(LITTLE_ENDIAN);
    output
        .put("CPPT".getBytes(US_ASCII))
        .putInt(VERSION)
        .putInt(points.ids().length)
        .putInt(points.getRowLength());
    output.asLongBuffer().put(points.ids());
    output.position(RESULTS_HEADER_BYTES + idBytes).asFloatBuffer().put(points.vectors());
    return Unpooled.wrappedBuffer(
        Unpooled.wrappedBuffer(output.clear()),
        PointJson.encodeBinaryTrailer(points, projection, details));
  }

  private static Shape readShape(ByteBuf body, String magic, int maxVersion, int maxRowCount) {
    if (body.readableBytes() < REQUEST_HEADER_BYTES
        || !magic.contentEquals(body.readCharSequence(magic.length(), US_ASCII))) {
      throw createInvalidArgument(
          "a body of type %s must start with a %d-byte header with magic=%s"
              .formatted(MEDIA_TYPE, REQUEST_HEADER_BYTES, magic));
    }
    long version = body.readUnsignedIntLE();
    if (version < 1 || version > maxVersion) {
      throw createInvalidArgument(
          "the body has version=%d, but the node reads versions 1 to %d"
              .formatted(version, maxVersion));
    }
    long rowCount = body.readUnsignedIntLE();
    int dimension = readInteger(body, "dimension", 1, Limits.MAX_DIMENSION);
    if (rowCount > maxRowCount || rowCount * dimension > Limits.MAX_COMPONENTS_PER_REQUEST) {
      throw new CoppiceException(
          ErrorCode.TOO_LARGE,
          "the body has %d rows and %d components; the limits are %d and %d"
              .formatted(
                  rowCount, rowCount * dimension, maxRowCount, Limits.MAX_COMPONENTS_PER_REQUEST));
    }
    return new Shape((int) version, (int) rowCount, dimension);
  }

  private static int readInteger(ByteBuf body, String name, int min, int max) {
    long value = body.readUnsignedIntLE();
    if (value < min || value > max) {
      throw createInvalidArgument(
          "%s=%d is outside the range %d to %d".formatted(name, value, min, max));
    }
    return (int) value;
  }

  private static void checkRemainingBytes(ByteBuf body, long expectedBytes) {
    if (body.readableBytes() != expectedBytes) {
      throw createInvalidArgument(
          "the body has %d bytes after its header, but the header describes %d"
              .formatted(body.readableBytes(), expectedBytes));
    }
  }

  private static ByteBuffer createRowBuffer(Shape shape) {
    return ByteBuffer.allocate(shape.dimension() * Float.BYTES).order(LITTLE_ENDIAN);
  }

  private static void readRow(ByteBuf body, ByteBuffer rowBuffer, float[] target, int offset) {
    body.readBytes(rowBuffer.clear());
    rowBuffer.flip().asFloatBuffer().get(target, offset, rowBuffer.limit() / Float.BYTES);
  }
}
