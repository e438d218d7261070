package dev.coppice.server.collection;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.ForgottenCollections;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.RoutedMessage;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the reads that were routed by a name which has since left their collection.
 *
 * <p>It checks a read again at its reply. A replica gives the node's map each record as it applies
 * it, so by then the node knows every record that the group had committed when the read began. That
 * fences each kind of read without its handler's help. Thread-safe.
 */
public final class CollectionFence {
  private final Map<Integer, CollectionRecord> recordsById = new ConcurrentHashMap<>();
  private final CollectionTable collections;
  private long prunedVersion;

  /** The owner of {@code map} must pass each later record to {@link #updateRecord} at once. */
  public CollectionFence(ClusterMap map) {
    collections = map.getCollections();
    collections.streamRecords().forEach(this::updateRecord);
  }

  public void updateRecord(CollectionRecord record) {
    ForgottenCollections forgotten = collections.getForgotten();
    if (forgotten.version() > prunedVersion) {
      prunedVersion = forgotten.version();
      recordsById.keySet().removeIf(forgotten::contains);
    }
    recordsById.put(record.getId(), record);
  }

  /** Returns the reply that refuses a request with this route, or null. */
  public @Nullable CollectionChanged findRefusal(int collectionId, long routeVersion) {
    CollectionRecord record = recordsById.get(collectionId);
    if (record == null && collections.getForgotten().contains(collectionId)) {
      record = collections.getForgotten().createPlaceholder(collectionId);
    }
    return record != null && record.fences(routeVersion) ? new CollectionChanged(record) : null;
  }

  /** Returns {@code request} or, if it is routed, the request inside it, with a fenced reply. */
  public Request unwrapRequest(Request request) {
    return request.getMessage() instanceof RoutedMessage routed
        ? new FencedRequest(this, request, routed)
        : request;
  }

  private record FencedRequest(CollectionFence fence, Request outer, RoutedMessage routed)
      implements Request {
    @Override
    public Message getMessage() {
      return routed.request();
    }

    @Override
    public int getCollectionId() {
      return routed.collectionId();
    }

    @Override
    public long getRouteVersion() {
      return routed.routeVersion();
    }

    @Override
    public Role getRole() {
      return outer.getRole();
    }

    @Override
    public boolean isLocal() {
      return outer.isLocal();
    }

    @Override
    public void reply(Message reply) {
      CollectionChanged refusal = fence.findRefusal(routed.collectionId(), routed.routeVersion());
      outer.reply(refusal == null ? reply : refusal);
    }
  }
}
