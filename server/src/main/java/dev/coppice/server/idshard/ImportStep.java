package dev.coppice.server.idshard;

import dev.coppice.protocol.message.ImportMessage.ImportPart;
import java.util.List;

/**
 * A change of an ID shard's staged rows. That of a part with rows has no effect unless the shard
 * has {@code partCount} such parts of the import.
 *
 * @param replacedIds the ids of staged rows for which the part has a later row
 * @param isLast whether the step adds the part, whose rows are the entry's attachment
 */
public record ImportStep(ImportPart part, long partCount, long[] replacedIds, boolean isLast) {
  public byte[] encodeCommand() {
    return ShardBatch.CODEC.encode(
        new ShardBatch(0, new long[0], List.of(), null, null, this, /* sessionCountBound= */ 0));
  }
}
