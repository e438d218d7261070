package dev.coppice.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.payload.Payloads;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Ids with their vectors and payloads, in the same order. A delete has only ids, and a payload
 * update has no vectors.
 *
 * @param vectors the rows, concatenated
 * @param payloads a JSON object in UTF-8 per id, or an empty array for a point without a payload;
 *     the list may be empty if no point has one
 */
public record PointBatch(long[] ids, float[] vectors, List<byte[]> payloads) {
  /** Creates a batch without payloads. */
  public PointBatch(long[] ids, float[] vectors) {
    this(ids, vectors, List.of());
  }

  /** Creates a batch from the JSON text of its payloads. */
  public static PointBatch create(long[] ids, float[] vectors, List<String> payloads) {
    var encoded = new ArrayList<byte[]>(payloads.size());
    for (String json : payloads) {
      if (!UTF_8.newEncoder().canEncode(json)) {
        throw Limits.createInvalidArgument(
            "payloads[%d] has an unpaired surrogate; it must be valid Unicode"
                .formatted(encoded.size()));
      }
      encoded.add(json.getBytes(UTF_8));
    }
    return new PointBatch(ids, vectors, encoded);
  }

  static PointBatch create(PointRows rows) {
    return new PointBatch(rows.ids(), rows.vectors(), rows.payloads());
  }

  static PointBatch createDelete(long[] ids) {
    return new PointBatch(ids, new float[0]);
  }

  /** Returns the payload of a row, which is empty if it has none. */
  public byte[] getPayload(int row) {
    return payloads.isEmpty() ? Payloads.NONE : payloads.get(row);
  }

  /** Returns the JSON text of a row's payload, which is {@code {}} if it has none. */
  public String getPayloadJson(int row) {
    return Payloads.toJson(getPayload(row));
  }

  /** Returns the components per row, which is 0 for a batch without vectors. */
  public int getRowLength() {
    return ids.length == 0 ? 0 : vectors.length / ids.length;
  }

  /** Returns the distinct {@code requestedIds} that this batch lacks, in their order. */
  public long[] findMissingIds(long[] requestedIds) {
    return Arrays.stream(requestedIds).filter(new LongOpenHashSet(ids)::add).toArray();
  }

  /**
   * Returns these normalized updates with one row per id, into which its rows are merged in order.
   */
  PointBatch mergeRepeatedIds() {
    var payloadsById = new Long2ObjectLinkedOpenHashMap<byte[]>(ids.length);
    for (int row = 0; row < ids.length; row++) {
      try {
        payloadsById.merge(ids[row], getPayload(row), Payloads::merge);
      } catch (IllegalArgumentException e) {
        throw Limits.createPayloadError(ids[row], e);
      }
    }
    return new PointBatch(
        payloadsById.keySet().toLongArray(), vectors, List.copyOf(payloadsById.values()));
  }

  /** Returns the size of the vectors and payloads. */
  long getByteCount() {
    return (long) Float.BYTES * vectors.length + Limits.countBytes(payloads);
  }

  /** Returns this batch with its payloads in their stored form, or throws if one is invalid. */
  PointBatch normalizePayloads() {
    Limits.checkPayloadCount(ids, payloads);
    var normalized = new ArrayList<byte[]>(payloads.size());
    for (int row = 0; row < payloads.size(); row++) {
      normalized.add(Limits.normalizePayload(ids[row], payloads.get(row)));
    }
    return new PointBatch(ids, vectors, normalized).dropEmptyPayloads();
  }

  /** An upsert without any payload needs no list, and so works during an upgrade too. */
  private PointBatch dropEmptyPayloads() {
    return vectors.length > 0 && Limits.countBytes(payloads) == 0
        ? new PointBatch(ids, vectors)
        : this;
  }

  /** Returns the index of the last row of each id, in increasing order. */
  IntList findLastRows() {
    var seenIds = new LongOpenHashSet(ids.length);
    var lastRows = new IntArrayList(ids.length);
    for (int row = ids.length - 1; row >= 0; row--) {
      if (seenIds.add(ids[row])) {
        lastRows.add(row);
      }
    }
    return IntArrayList.wrap(IntArrays.reverse(lastRows.toIntArray()));
  }

  /** Returns a copy of the given rows, in their order. */
  PointBatch selectRows(IntList rows) {
    int rowLength = getRowLength();
    var selected =
        new PointBatch(
            new long[rows.size()], new float[rows.size() * rowLength], new ArrayList<>());
    for (int index = 0; index < rows.size(); index++) {
      int row = rows.getInt(index);
      selected.ids[index] = ids[row];
      System.arraycopy(vectors, row * rowLength, selected.vectors, index * rowLength, rowLength);
      if (!payloads.isEmpty()) {
        selected.payloads.add(payloads.get(row));
      }
    }
    return selected.dropEmptyPayloads();
  }
}
