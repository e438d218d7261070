package dev.coppice.server.http;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.Event;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import dev.coppice.protocol.status.NodeLoad;
import java.nio.charset.StandardCharsets;
import java.util.List;
import tools.jackson.core.JsonGenerator;

/**
 * The JSON form of a {@link ClusterStatus}, as {@code GET /v1/cluster} and {@code coppice status
 * --json} print it. Labels and node ids are decimal strings, so that no reader rounds them.
 */
public final class ClusterStatusJson {
  private ClusterStatusJson() {}

  /** Returns {@code status} as one line of JSON. */
  public static String format(ClusterStatus status) {
    return new String(encode(status), StandardCharsets.UTF_8);
  }

  static byte[] encode(ClusterStatus status) {
    return Json.encode(json -> writeStatus(json, status));
  }

  private static void writeStatus(JsonGenerator json, ClusterStatus status) {
    json.writeStartObject();
    writeSettings(json, status.settings());
    json.writeBooleanProperty("directory_available", status.isDirectoryAvailable());
    Json.writeArray(json, "outages", status.outages(), json::writeString);
    json.writeNumberProperty(
        "point_count", status.cells().stream().mapToLong(GroupStatus::pointCount).sum());
    json.writeNumberProperty("pending_operation_count", status.pendingOperationCount());
    json.writeNumberProperty("tree_node_count", status.treeNodeCount());
    Json.writeArray(json, "nodes", status.nodes(), node -> writeNode(json, node));
    Json.writeArray(json, "cells", status.cells(), cell -> writeGroup(json, cell));
    Json.writeArray(json, "id_shards", status.idShards(), shard -> writeGroup(json, shard));
    json.writeName("directory");
    writeGroup(json, status.directory());
    Json.writeArray(json, "events", status.events(), event -> writeEvent(json, event));
    json.writeObjectPropertyStart("totals");
    json.writeNumberProperty("split_count", status.totals().splitCount());
    json.writeNumberProperty("merge_count", status.totals().mergeCount());
    json.writeNumberProperty("move_count", status.totals().moveCount());
    json.writeNumberProperty("read_replica_change_count", status.totals().readReplicaChangeCount());
    json.writeEndObject();
    json.writeEndObject();
  }

  private static void writeSettings(JsonGenerator json, ClusterSettings settings) {
    json.writeObjectPropertyStart("settings");
    json.writeNumberProperty("dimension", settings.dimension());
    json.writeNumberProperty("shard_count", settings.shardCount());
    json.writeNumberProperty("max_cell_size", settings.maxCellSize());
    json.writeBooleanProperty("balancer_enabled", settings.isBalancerEnabled());
    json.writeBooleanProperty("leases_enabled", settings.isLeaseEnabled());
    json.writeBooleanProperty("disks_trusted", settings.isDiskTrusted());
    json.writeEndObject();
  }

  private static void writeNode(JsonGenerator json, NodeStatus node) {
    json.writeStartObject();
    json.writeStringProperty("node_id", Long.toString(node.nodeId()));
    json.writeStringProperty("address", node.address());
    json.writeStringProperty("http_url", node.httpUrl());
    json.writeStringProperty("zone", node.zone());
    json.writeStringProperty("state", node.state().name());
    json.writeNumberProperty("replica_count", node.replicaCount());
    json.writeNumberProperty("leader_count", node.leaderCount());
    json.writeName("load");
    NodeLoad load = node.load();
    if (load == null) {
      json.writeNull();
    } else {
      writeLoad(json, load);
    }
    json.writeEndObject();
  }

  private static void writeLoad(JsonGenerator json, NodeLoad load) {
    json.writeStartObject();
    json.writeNumberProperty("core_count", load.coreCount());
    json.writeNumberProperty("cpu_utilization", load.cpuUtilization());
    json.writeNumberProperty("query_rate", load.queryRate());
    json.writeNumberProperty("shed_rate", load.shedRate());
    json.writeNumberProperty("write_rate", load.writeRate());
    json.writeNumberProperty("query_p50_ms", load.queryP50Millis());
    json.writeNumberProperty("query_p99_ms", load.queryP99Millis());
    json.writeNumberProperty("stored_point_count", load.storedPointCount());
    json.writeNumberProperty("stored_bytes", load.storedBytes());
    json.writeEndObject();
  }

  private static void writeGroup(JsonGenerator json, GroupStatus group) {
    json.writeStartObject();
    writeGroupIdentity(json, group.groupId());
    json.writeNumberProperty("point_count", group.pointCount());
    json.writeNumberProperty("leaf_count", group.leafCount());
    json.writeStringProperty("leader", group.leader());
    writeAddresses(json, "voters", group.voters());
    writeAddresses(json, "demoted_voters", group.demotedVoters());
    writeAddresses(json, "read_replicas", group.readReplicas());
    json.writeNumberProperty("scan_rate", group.scanRate());
    json.writeNumberProperty("scan_cores", group.scanCores());
    json.writeNumberProperty("write_rate", group.writeRate());
    json.writeEndObject();
  }

  private static void writeEvent(JsonGenerator json, Event event) {
    json.writeStartObject();
    json.writeNumberProperty("time_ms", event.timeMillis());
    json.writeStringProperty("kind", event.kind().name());
    writeGroupIdentity(json, event.groupId());
    json.writeStringProperty("reason", event.reason());
    json.writeEndObject();
  }

  /**
   * Writes {@code label} for a cell, {@code shard_index} for an ID shard, and otherwise nothing.
   */
  private static void writeGroupIdentity(JsonGenerator json, long groupId) {
    if (Ids.isCell(groupId)) {
      json.writeStringProperty("label", Long.toString(groupId));
    } else if (Ids.isShard(groupId)) {
      json.writeNumberProperty("shard_index", Ids.getShardIndex(groupId));
    }
  }

  private static void writeAddresses(JsonGenerator json, String name, List<String> addresses) {
    Json.writeArray(json, name, addresses, json::writeString);
  }
}
