package dev.coppice.protocol.message;

import dev.coppice.protocol.cluster.CollectionRecord;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A write token of the HTTP API. It stands for the {@link WriteToken} of each ID shard that the
 * issuing node had received when its write counter had the value {@code counter}, and for the
 * collection that each name then stood for on that node.
 */
public record HttpToken(long nodeId, long runId, long counter) {
  /**
   * What a token stands for in one collection.
   *
   * @param tokensByShard null if the token is stale for every row
   * @param records if it is stale for the collection's name, the issuer's records with that name
   */
  public record Resolution(
      @Nullable Map<Integer, WriteToken> tokensByShard, List<CollectionRecord> records) {
    /** The issuer has restarted, or does not answer. */
    public static final Resolution UNKNOWN = new Resolution(null, List.of());
  }
}
