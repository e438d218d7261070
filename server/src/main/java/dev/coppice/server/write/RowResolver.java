package dev.coppice.server.write;

import dev.coppice.index.Row;
import dev.coppice.payload.Condition;
import dev.coppice.payload.ConditionEvaluator;
import dev.coppice.payload.Field;
import dev.coppice.payload.Fields;
import dev.coppice.payload.Payloads;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.server.idshard.ShardBatch;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the rows of one request into the plain upserts and deletes of a shard's log. A payload
 * update becomes an upsert of the stored vector and the merged payload. A row is <i>unmatched</i>
 * if it updates an absent id, or deletes one that fails the request's condition. It is accepted
 * like any other, so that its outcome is committed and a retry gets the same, but writes nothing.
 */
final class RowResolver {
  private final WriteRequest message;
  private final @Nullable ConditionEvaluator evaluator;

  /** Final for the accepted rows; for the others, the result of the last check. */
  private final BitSet unmatchedRows = new BitSet(0);

  /** The results of the payload updates that the current batch has checked. */
  private final Int2ObjectMap<Row> mergedRows = new Int2ObjectOpenHashMap<>(0);

  /** The rows whose ids the current batch has found absent. */
  private final BitSet absentRows = new BitSet(0);

  private Fields checkedFields = Fields.NONE;

  RowResolver(WriteRequest message) {
    this.message = message;
    Condition condition = message.deleteCondition();
    evaluator = condition == null ? null : new ConditionEvaluator(condition);
  }

  /** Returns why a payload does not fit {@code fields}, or null if all do. */
  @Nullable String findTypeError(Fields fields, @Nullable Field partitionKey) {
    if (message.payloads().isEmpty() || fields.equals(checkedFields)) {
      return null;
    }
    try {
      Limits.checkFieldTypes(message.ids(), message.payloads(), fields, partitionKey);
    } catch (CoppiceException e) {
      return e.getMessage();
    }
    checkedFields = fields;
    return null;
  }

  /** Records and returns whether a row of a conditional request leaves {@code old} alone. */
  boolean checkUnmatched(int row, @Nullable Row old) {
    boolean isUnmatched =
        old == null || (evaluator != null && !evaluator.matches(old.id(), old.payload()));
    setUnmatched(row, isUnmatched);
    return isUnmatched;
  }

  void setUnmatched(int row, boolean isUnmatched) {
    unmatchedRows.set(row, isUnmatched);
  }

  long[] getUnmatchedIds(BitSet acceptedRows) {
    return unmatchedRows.isEmpty()
        ? new long[0]
        : unmatchedRows.stream()
            .filter(acceptedRows::get)
            .mapToLong(row -> message.ids()[row])
            .toArray();
  }

  /**
   * Computes the result of a payload update.
   *
   * @throws IllegalArgumentException if the merged payload is too large
   */
  void mergePayload(int row, Row old) {
    byte[] payload = Payloads.merge(old.payload(), message.getPayload(row));
    mergedRows.put(row, new Row(old.id(), old.version(), old.vector(), payload));
  }

  void markAbsent(int row) {
    absentRows.set(row);
  }

  /** Forgets the merged and absent rows, which hold only for the state that they were read from. */
  void endBatch() {
    absentRows.clear();
    mergedRows.clear();
  }

  /** Returns the payload that a checked row would store. */
  byte[] getNewPayload(int row) {
    return message.isPayloadUpdate() ? mergedRows.get(row).payload() : message.getPayload(row);
  }

  /** Returns whether a checked row would leave {@code old} as it is. */
  boolean isUnchanged(int row, @Nullable Row old) {
    if (old == null || message.isDelete()) {
      return old == null && message.isDelete();
    }
    float[] vector = new float[old.vector().length];
    copyNewVector(row, vector.length, vector, 0);
    return old.hasContent(vector, getNewPayload(row));
  }

  /** Returns whether a row would destroy a part of {@code old}. The zeros count as equal. */
  boolean isOverwrite(int row, Row old) {
    if (message.vectors().length == 0) {
      return true;
    }
    int offset = row * old.vector().length;
    for (int index = 0; index < old.vector().length; index++) {
      if (old.vector()[index] != message.vectors()[offset + index]) {
        return true;
      }
    }
    return old.payload().length > 0 && !Arrays.equals(old.payload(), message.getPayload(row));
  }

  /** Returns the log's form of the checked {@code rows}; {@code remainingRows} are not accepted. */
  ShardBatch.AcceptedWrite createAcceptedWrite(
      IntList rows,
      BitSet remainingRows,
      int dimension,
      long contentHash,
      long startMillis,
      int aliasHash) {
    long[] ids = message.ids();
    float[] vectors = message.vectors();
    List<byte[]> payloads = message.payloads();
    BitSet absentWrittenRows = absentRows;
    if (rows.size() < ids.length || message.isConditional()) {
      var writtenRows = new IntArrayList(rows);
      writtenRows.removeIf((int row) -> unmatchedRows.get(row));
      int rowLength = message.isDelete() ? 0 : dimension;
      ids = new long[writtenRows.size()];
      vectors = new float[ids.length * rowLength];
      payloads = new ArrayList<>();
      absentWrittenRows = new BitSet();
      for (int index = 0; index < ids.length; index++) {
        int row = writtenRows.getInt(index);
        ids[index] = message.ids()[row];
        absentWrittenRows.set(index, absentRows.get(row));
        copyNewVector(row, rowLength, vectors, index * rowLength);
        if (!message.payloads().isEmpty()) {
          payloads.add(getNewPayload(row));
        }
      }
    }
    return new ShardBatch.AcceptedWrite(
        message.clientId(),
        message.sequence(),
        message.minOpenSequence(),
        ids,
        vectors,
        RefusedRows.encode(remainingRows, unmatchedRows, message.ids(), contentHash),
        contentHash,
        /* isSequenceWithoutToken= */ false,
        payloads,
        absentWrittenRows.toLongArray(),
        startMillis,
        aliasHash);
  }

  private void copyNewVector(int row, int rowLength, float[] target, int offset) {
    if (message.isPayloadUpdate()) {
      System.arraycopy(mergedRows.get(row).vector(), 0, target, offset, rowLength);
    } else {
      System.arraycopy(message.vectors(), row * rowLength, target, offset, rowLength);
    }
  }
}
