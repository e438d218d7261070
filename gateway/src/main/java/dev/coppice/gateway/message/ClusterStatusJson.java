package dev.coppice.gateway.message;

import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.Event;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import dev.coppice.protocol.status.CollectionStatus;
import dev.coppice.protocol.status.FailureCount;
import dev.coppice.protocol.status.NodeHealth;
import dev.coppice.protocol.status.NodeLoad;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonGenerator;

/**
 * The JSON form of a {@link ClusterStatus}, as {@code GET /v1/cluster} and {@code coppice status
 * --json} print it. Labels and node ids are decimal strings, so that no reader rounds them. An
 * unknown figure is null.
 */
public final class ClusterStatusJson {
  private ClusterStatusJson() {}

  /** Returns {@code status} as one line of JSON. */
  public static String format(ClusterStatus status) {
    return new String(encode(status, false), StandardCharsets.UTF_8);
  }

  public static byte[] encode(ClusterStatus status, boolean isSummary) {
    return Json.encode(json -> writeStatus(json, status, isSummary));
  }

  private static void writeStatus(JsonGenerator json, ClusterStatus status, boolean isSummary) {
    boolean hasDirectory = status.isDirectoryAvailable();
    ClusterStatus.CellCounts counts = status.cellCounts();
    json.writeStartObject();
    json.writeStringProperty("health", status.health().getLevel().name());
    Json.writeArray(
        json, "problems", status.health().problems(), problem -> writeProblem(json, problem));
    writeSettings(json, status.settings());
    json.writeBooleanProperty("directory_available", hasDirectory);
    writeIfKnown(json, "point_count", counts.pointCount(), counts.isPointCountKnown());
    json.writeNumberProperty("cell_count", counts.cellCount());
    json.writeNumberProperty("read_replica_count", counts.readReplicaCount());
    writeIfKnown(json, "pending_operation_count", status.pendingOperationCount(), hasDirectory);
    json.writeNumberProperty("tree_node_count", status.treeNodeCount());
    json.writeNumberProperty("collection_count", status.collectionCount());
    Json.writeArray(json, "collections", status.collections(), each -> writeCollection(json, each));
    Map<Integer, String> names = status.getCollectionNames();
    Json.writeArray(json, "nodes", status.nodes(), node -> writeNode(json, node, hasDirectory));
    if (isSummary) {
      Json.writeArray(json, "history", status.history(), sample -> writeSample(json, sample));
      Json.writeArray(json, "failures", status.failures(), failure -> writeFailure(json, failure));
    } else {
      Json.writeArray(json, "cells", status.cells(), cell -> writeGroup(json, cell, names));
      Json.writeArray(
          json, "id_shards", status.idShards(), shard -> writeGroup(json, shard, names));
    }
    json.writeName("directory");
    writeGroup(json, status.directory(), names);
    Json.writeArray(json, "events", status.events(), event -> writeEvent(json, event));
    ClusterStatus.Totals totals = status.totals();
    json.writeObjectPropertyStart("totals");
    writeIfKnown(json, "split_count", totals.splitCount(), hasDirectory);
    writeIfKnown(json, "merge_count", totals.mergeCount(), hasDirectory);
    writeIfKnown(json, "move_count", totals.moveCount(), hasDirectory);
    writeIfKnown(json, "read_replica_change_count", totals.readReplicaChangeCount(), hasDirectory);
    json.writeEndObject();
    json.writeEndObject();
  }

  private static void writeFailure(JsonGenerator json, FailureCount failure) {
    json.writeStartObject();
    json.writeNumberProperty("time_ms", failure.timeMillis());
    json.writeNumberProperty("count", failure.count());
    json.writeEndObject();
  }

  private static void writeIfKnown(JsonGenerator json, String name, long value, boolean isKnown) {
    if (isKnown) {
      json.writeNumberProperty(name, value);
    } else {
      json.writeNullProperty(name);
    }
  }

  private static void writeRateIfKnown(
      JsonGenerator json, String name, double value, boolean isKnown) {
    if (isKnown) {
      json.writeNumberProperty(name, value);
    } else {
      json.writeNullProperty(name);
    }
  }

  private static void writeCollection(JsonGenerator json, CollectionStatus collection) {
    json.writeStartObject();
    json.writeStringProperty("name", collection.name());
    json.writeNumberProperty("dimension", collection.spec().dimension());
    json.writeStringProperty("metric", collection.spec().metric().toString());
    Json.writeArray(json, "aliases", collection.aliases(), json::writeString);
    json.writeStringProperty("state", collection.state().name());
    json.writeNumberProperty("cell_count", collection.cellCount());
    json.writeNumberProperty("shard_count", collection.spec().shardCount());
    writeIfKnown(json, "point_count", collection.pointCount(), collection.isPointCountKnown());
    writeRateIfKnown(json, "scan_rate", collection.scanRate(), collection.isPointCountKnown());
    writeRateIfKnown(json, "write_rate", collection.writeRate(), collection.isPointCountKnown());
    if (collection.importStage() != null) {
      json.writeStringProperty("import_stage", collection.importStage().name());
    }
    json.writeEndObject();
  }

  private static void writeProblem(JsonGenerator json, Problem problem) {
    json.writeStartObject();
    json.writeStringProperty("kind", problem.kind().name());
    json.writeNumberProperty("count", problem.count());
    json.writeStringProperty("message", problem.message());
    json.writeEndObject();
  }

  private static void writeSample(JsonGenerator json, ClusterStatus.Sample sample) {
    json.writeStartObject();
    json.writeNumberProperty("time_ms", sample.timeMillis());
    json.writeNumberProperty("query_rate", (float) sample.queryRate());
    json.writeNumberProperty("write_rate", (float) sample.writeRate());
    json.writeNumberProperty("shed_rate", (float) sample.shedRate());
    json.writeNumberProperty("failed_rate", (float) sample.failedRate());
    json.writeNumberProperty("mean_p50_ms", (float) sample.meanP50Millis());
    json.writeNumberProperty("max_p99_ms", (float) sample.maxP99Millis());
    json.writeNumberProperty("mean_utilization", (float) sample.meanUtilization());
    json.writeNumberProperty("max_utilization", (float) sample.maxUtilization());
    json.writeEndObject();
  }

  private static void writeSettings(JsonGenerator json, ClusterSettings settings) {
    json.writeObjectPropertyStart("settings");
    json.writeNumberProperty("dimension", settings.dimension());
    json.writeNumberProperty("shard_count", settings.shardCount());
    json.writeNumberProperty("max_cell_size", settings.maxCellSize());
    json.writeBooleanProperty("balancer_enabled", settings.isBalancerEnabled());
    // Required by the schema of release 0.6.0.
    json.writeBooleanProperty("leases_enabled", false);
    json.writeBooleanProperty("disks_trusted", false);
    json.writeEndObject();
  }

  private static void writeNode(JsonGenerator json, NodeStatus node, boolean hasDirectory) {
    json.writeStartObject();
    json.writeStringProperty("node_id", Long.toString(node.nodeId()));
    json.writeStringProperty("address", node.address());
    json.writeStringProperty("http_url", node.httpUrl());
    json.writeStringProperty("zone", node.zone());
    json.writeStringProperty("state", node.state().name());
    json.writeNumberProperty("replica_count", node.replicaCount());
    writeIfKnown(json, "leader_count", node.leaderCount(), hasDirectory);
    json.writeName("load");
    NodeLoad load = node.load();
    NodeHealth health = node.health();
    if (load == null || health == null) {
      json.writeNull();
    } else {
      writeLoad(json, load, health);
    }
    json.writeEndObject();
  }

  private static void writeLoad(JsonGenerator json, NodeLoad load, NodeHealth health) {
    json.writeStartObject();
    json.writeNumberProperty("core_count", load.coreCount());
    json.writeNumberProperty("capacity_cores", load.capacityCores());
    json.writeNumberProperty("cpu_utilization", load.cpuUtilization());
    json.writeNumberProperty("query_rate", load.queryRate());
    json.writeNumberProperty("shed_rate", load.shedRate());
    json.writeNumberProperty("write_rate", load.writeRate());
    json.writeNumberProperty("query_p50_ms", load.queryP50Millis());
    json.writeNumberProperty("query_p99_ms", load.queryP99Millis());
    json.writeNumberProperty("stored_point_count", load.storedPointCount());
    json.writeNumberProperty("stored_bytes", load.storedBytes());
    json.writeNumberProperty("failed_rate", Math.max(health.failedRate(), health.httpFailedRate()));
    json.writeNumberProperty("free_disk_bytes", health.freeDiskBytes());
    long expiryMillis = health.certificateExpiryMillis();
    writeIfKnown(json, "certificate_expiry_ms", expiryMillis, expiryMillis != 0);
    json.writeEndObject();
  }

  private static void writeGroup(
      JsonGenerator json, GroupStatus group, Map<Integer, String> collectionNames) {
    json.writeStartObject();
    writeGroupIdentity(json, group.groupId());
    if (group.groupId() != Ids.DIRECTORY) {
      json.writeStringProperty(
          "collection",
          collectionNames.getOrDefault(
              Ids.getCollectionId(group.groupId()), CollectionSpec.DEFAULT_NAME));
    }
    json.writeStringProperty("state", group.state().name());
    writeIfKnown(json, "point_count", group.pointCount(), group.hasLoad());
    writeIfKnown(json, "leaf_count", group.leafCount(), group.hasLoad());
    json.writeStringProperty("leader", group.leader());
    writeAddresses(json, "voters", group.voters());
    writeAddresses(json, "demoted_voters", group.demotedVoters());
    writeAddresses(json, "read_replicas", group.readReplicas());
    writeRateIfKnown(json, "scan_rate", group.scanRate(), group.hasLoad());
    writeRateIfKnown(json, "scan_cores", group.scanCores(), group.hasLoad());
    writeRateIfKnown(json, "write_rate", group.writeRate(), group.hasLoad());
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
