package dev.coppice.protocol.message;

import dev.coppice.protocol.schema.Added;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Searches and their replies. */
public sealed interface SearchMessage extends ClientMessage {
  /**
   * Asks the node to coordinate one query.
   *
   * @param isWide the query has had a {@link WideQueryReply}
   * @param demandCount the client's queries for the same cell since its previous request, including
   *     those that wait for a credit, which the planner counts as offered load
   * @param isLastCredit the client has no other credit at this node
   * @param maxDistance the greatest distance of a neighbor, or infinity
   * @param costClass the class that the client expects, whose credit the request spends
   * @param isLeaseForbidden unused
   * @param cellTimeoutMillis how long to wait for an unavailable cell; 0 for the longest wait
   * @param willRetry the client asks another node if this one finds a cell unavailable
   * @param options null for {@link SearchOptions#NONE}
   * @param likelyLeafId the vector's leaf in the client's tree, or 0. It only saves routing.
   */
  record SearchRequest(
      float[] vector,
      int k,
      boolean allowPartial,
      int timeoutMillis,
      boolean isWide,
      int demandCount,
      boolean isLastCredit,
      double maxDistance,
      @Added int costClass,
      @Added boolean isLeaseForbidden,
      @Added int cellTimeoutMillis,
      @Added boolean willRetry,
      @Added @Nullable SearchOptions options,
      @Added long likelyLeafId)
      implements SearchMessage, Extensible {
    public SearchRequest(
        float[] vector,
        int k,
        boolean allowPartial,
        int timeoutMillis,
        boolean isWide,
        int demandCount,
        boolean isLastCredit,
        double maxDistance,
        int costClass) {
      this(
          vector,
          k,
          allowPartial,
          timeoutMillis,
          isWide,
          demandCount,
          isLastCredit,
          maxDistance,
          costClass,
          /* isLeaseForbidden= */ true,
          0,
          false,
          null,
          0);
    }

    public SearchRequest(float[] vector, int k, boolean allowPartial, int timeoutMillis) {
      this(vector, k, allowPartial, timeoutMillis, false, 1, false, Double.POSITIVE_INFINITY, 0);
    }

    @Override
    public boolean isExtended() {
      return options != null;
    }

    public SearchOptions getOptions() {
      return options == null ? SearchOptions.NONE : options;
    }

    public SearchRequest withLimits(int newTimeoutMillis, int maxPayloadBytes) {
      return new SearchRequest(
          vector,
          k,
          allowPartial,
          newTimeoutMillis,
          isWide,
          demandCount,
          isLastCredit,
          maxDistance,
          costClass,
          isLeaseForbidden,
          cellTimeoutMillis,
          willRetry,
          getOptions().withMaxPayloadBytes(maxPayloadBytes),
          likelyLeafId);
    }
  }

  /**
   * Refuses a query because a queue is too long. {@code pauseMicros} is as in a marked reply.
   *
   * @param isReplicaUnready the reason is instead that the node's learner of the home cell waits
   *     for its copy
   */
  record BusyReply(int pauseMicros, @Added boolean isReplicaUnready) implements SearchMessage {
    public BusyReply(int pauseMicros) {
      this(pauseMicros, false);
    }
  }

  /** The query needs many cells. The client should have a random node coordinate it. */
  record WideQueryReply() implements SearchMessage {}

  /**
   * The neighbors in ascending order.
   *
   * @param missingCells the cells that the query needed and could not read; empty if it is exact
   * @param mapVersion the version of the coordinator's map
   * @param homeLabel the cell that owns the query's leaf in that map
   * @param homePlacementVersion the sum of the versions of that cell's placement and cache set in
   *     that map, or 0
   * @param pauseMicros 0, or a mark of congestion: the time until the client's last credit is valid
   * @param congestion the queueing delay that the query met, divided by the target delay
   * @param isOverloaded the clients of the node start more queries of this class than it answers
   * @param costClass the class of the query's measured cost, from 0 for the cheapest
   * @param payloads one for each neighbor, if the request has selected any
   * @param isCellLimitReached only {@code maxCellCount} has kept the query from the missing cells
   */
  record SearchReply(
      long[] ids,
      double[] squaredDistances,
      long[] missingCells,
      double exactWithinDistance,
      int cellsVisited,
      int nodesVisited,
      long vectorsScanned,
      long mapVersion,
      long homeLabel,
      long homePlacementVersion,
      int pauseMicros,
      @Added float congestion,
      @Added boolean isOverloaded,
      @Added int costClass,
      @Added List<byte[]> payloads,
      @Added List<CellProfile> profiles,
      @Added boolean isCellLimitReached)
      implements SearchMessage {
    /** Returns whether the query met more than half of the target delay. */
    public boolean isCongested() {
      return congestion > 0.5;
    }
  }
}
