package dev.coppice.node;

import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.ApprovedRecoverRequest;
import dev.coppice.protocol.message.AdminMessage.DrainRequest;
import dev.coppice.protocol.message.AdminMessage.FailureReport;
import dev.coppice.protocol.message.AdminMessage.InitRequest;
import dev.coppice.protocol.message.AdminMessage.PartitionRequest;
import dev.coppice.protocol.message.AdminMessage.PurgeRequest;
import dev.coppice.protocol.message.AdminMessage.RecoverPoll;
import dev.coppice.protocol.message.AdminMessage.RecoverRequest;
import dev.coppice.protocol.message.ClientMessage;
import dev.coppice.protocol.message.CollectionMessage.CatalogRequest;
import dev.coppice.protocol.message.CollectionMessage.RecordRequest;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.ImportMessage;
import dev.coppice.protocol.message.ImportMessage.ImportChunk;
import dev.coppice.protocol.message.ImportMessage.ImportControl;
import dev.coppice.protocol.message.ImportMessage.ImportPart;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.LookupMessage.BackupRequest;
import dev.coppice.protocol.message.LookupMessage.GetPointsRequest;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import dev.coppice.protocol.message.LookupMessage.ShardLookup;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.WriteMessage.RelayedWrite;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.Arrays;
import java.util.List;

/** Checks a request's permission and arguments before anything acts on it. */
final class RequestValidator {
  private RequestValidator() {}

  /** Throws a {@link CoppiceException} if {@code role} may not send {@code message}. */
  static void checkPermission(Message message, Role role) {
    Role required =
        switch (message) {
          case WriteRequest _, RelayedWrite _, PartitionRequest _, ImportMessage _ ->
              Role.READ_WRITE;
          case InitRequest _,
              DrainRequest _,
              PurgeRequest _,
              BackupRequest _,
              RecoverRequest _,
              ApprovedRecoverRequest _,
              RecoverPoll _ ->
              Role.ADMIN;
          case CatalogRequest catalog when catalog.operation().isChange() -> Role.READ_WRITE;
          case ClientMessage _ -> Role.READ_ONLY;
          default -> Role.NODE;
        };
    if (!role.includes(required)) {
      throw new CoppiceException(
          ErrorCode.PERMISSION_DENIED,
          "the request needs role %s, but the token has %s".formatted(required, role));
    }
  }

  /** Returns the collection of the group that a request names, or else that of its route. */
  static int findCollectionId(Request request) {
    return switch (request.getMessage()) {
      case WriteRequest write -> Ids.getCollectionId(Ids.getShardGroupId(write.shardIndex()));
      case RelayedWrite relayed ->
          Ids.getCollectionId(Ids.getShardGroupId(relayed.write().shardIndex()));
      case ShardLookup lookup -> Ids.getCollectionId(Ids.getShardGroupId(lookup.shardIndex()));
      case PartitionRequest partition -> Ids.getCollectionId(partition.label());
      case ImportChunk chunk -> Ids.getCollectionId(Ids.getShardGroupId(chunk.shardIndex()));
      default -> request.getCollectionId();
    };
  }

  /** Returns whether a message passes both checks. Thread-safe. */
  static boolean isValid(Message message, Role role, CollectionSpec collection) {
    try {
      checkPermission(message, role);
      checkArguments(message, collection);
      return true;
    } catch (CoppiceException _) {
      return false;
    }
  }

  /** Throws a {@link CoppiceException} if a client's arguments are invalid. */
  static void checkArguments(Message message, CollectionSpec collection) {
    switch (message) {
      case SearchRequest search -> {
        Limits.checkSearchRequest(search.vector(), search.k(), collection.dimension());
        Limits.checkTimeout(search.timeoutMillis());
        Limits.checkMaxDistance(search.maxDistance());
        Limits.checkCondition(search.getOptions().filter());
        Limits.checkMaxCellCount(search.getOptions().maxCellCount(), search.allowPartial());
        if (search.demandCount() < 0 || search.demandCount() > Limits.MAX_DEMAND_COUNT) {
          throw Limits.createInvalidArgument(
              "demandCount=%d is outside the range 0 to %d"
                  .formatted(search.demandCount(), Limits.MAX_DEMAND_COUNT));
        }
      }
      case WriteRequest write -> checkWrite(write, collection);
      case RelayedWrite relayed -> checkWrite(relayed.write(), collection);
      case GetPointsRequest get when get.ids().length > Limits.MAX_IDS_PER_SHARD_GET ->
          throw Limits.createInvalidArgument(
              "the request has %d ids; the limit is %d"
                  .formatted(get.ids().length, Limits.MAX_IDS_PER_SHARD_GET));
      case ShardLookup lookup when !collection.hasShard(lookup.shardIndex()) ->
          throw Limits.createInvalidArgument(
              "shardIndex=%d does not exist".formatted(lookup.shardIndex()));
      case FailureReport report when report.count() < 0 || report.count() > Integer.MAX_VALUE ->
          throw Limits.createInvalidArgument(
              "count=%d is outside the range 0 to %d".formatted(report.count(), Integer.MAX_VALUE));
      case CatalogRequest catalog -> catalog.operation().checkArguments();
      case RecordRequest read when !collection.hasShard(read.shardIndex()) ->
          throw Limits.createInvalidArgument(
              "shardIndex=%d does not exist".formatted(read.shardIndex()));
      case PartitionRequest partition -> checkPartition(partition, collection);
      case ImportControl control ->
          Limits.checkImporter(
              control.importerIndex(), control.importerCount(), control.timeoutMillis());
      case ImportChunk chunk -> checkChunk(chunk, collection);
      default -> {}
    }
  }

  private static void checkWrite(WriteRequest write, CollectionSpec collection) {
    if (write.precondition() == null) {
      throw Limits.createInvalidArgument("the write has no precondition");
    }
    Limits.checkTimeout(write.timeoutMillis());
    Limits.checkWriteIdentity(write.clientId(), write.sequence());
    Limits.checkPointCount(write.ids().length);
    if (write.vectors().length > 0) {
      Limits.checkPoints(write.ids(), write.vectors(), collection.dimension());
    }
    Limits.checkPayloadSizes(write.ids(), write.vectors(), write.payloads());
    checkNormalized(write.ids(), write.payloads());
    Limits.checkCondition(write.deleteCondition());
    if (write.deleteCondition() != null && !write.isDelete()) {
      throw Limits.createInvalidArgument("only a delete may have a condition");
    }
    var distinctIds = new LongOpenHashSet(write.ids());
    boolean areIdsValid = !distinctIds.isEmpty() && distinctIds.size() == write.ids().length;
    for (long id : write.ids()) {
      areIdsValid &= collection.findShardIndex(id) == write.shardIndex();
    }
    if (!areIdsValid) {
      throw Limits.createInvalidArgument(
          "ids must be one or more distinct ids of shardIndex=" + write.shardIndex());
    }
  }

  private static void checkNormalized(long[] ids, List<byte[]> payloads) {
    for (int row = 0; row < payloads.size(); row++) {
      byte[] payload = payloads.get(row);
      if (!Arrays.equals(payload, Limits.normalizePayload(ids[row], payload))) {
        throw Limits.createInvalidArgument(
            "the payload of row=%d is not normalized".formatted(row));
      }
    }
  }

  private static void checkChunk(ImportChunk chunk, CollectionSpec collection) {
    ImportPart part = chunk.part();
    if (!collection.hasShard(chunk.shardIndex())
        || part.importerIndex() < 0
        || part.chunkCount() < 0
        || part.byteCount() < 0
        || chunk.chunkIndex() < 0) {
      throw Limits.createInvalidArgument(
          "shardIndex=%d does not exist, or chunkIndex=%d or a component of %s is negative"
              .formatted(chunk.shardIndex(), chunk.chunkIndex(), part));
    }
    PointRows rows = chunk.rows();
    if (rows != null) {
      Limits.checkVectors(rows.ids(), rows.vectors(), collection.dimension());
      Limits.checkPayloadSizes(rows.ids(), rows.vectors(), rows.payloads());
      checkNormalized(rows.ids(), rows.payloads());
      if (Arrays.stream(rows.ids())
          .anyMatch(id -> collection.findShardIndex(id) != chunk.shardIndex())) {
        throw Limits.createInvalidArgument("ids must be of shardIndex=" + chunk.shardIndex());
      }
    }
  }

  private static void checkPartition(PartitionRequest partition, CollectionSpec collection) {
    try {
      RoutingTree.validate(partition.nodes(), collection.getRoutingDimension());
    } catch (IllegalArgumentException e) {
      throw Limits.createInvalidArgument(String.valueOf(e.getMessage()));
    }
    List<TreeNode> nodes = partition.nodes();
    long childCount = nodes.stream().mapToLong(TreeNode::getChildCount).sum();
    long[] leafIds =
        nodes.stream().filter(TreeNode::isLeaf).mapToLong(TreeNode::id).sorted().toArray();
    if (!Ids.isCell(partition.label())
        || childCount + 1 != nodes.size()
        || nodes.stream().anyMatch(node -> node.id() < 0 || node.id() >= nodes.size())
        || partition.leafGroups().stream().anyMatch(group -> group.length == 0)
        || !Arrays.equals(
            leafIds,
            partition.leafGroups().stream().flatMapToLong(Arrays::stream).sorted().toArray())) {
      throw Limits.createInvalidArgument(
          "nodes must form a whole tree with consecutive ids, and leafGroups must list each leaf"
              + " once");
    }
  }
}
