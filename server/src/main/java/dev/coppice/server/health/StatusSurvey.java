package dev.coppice.server.health;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.AdminMessage.StatsReply;
import dev.coppice.protocol.message.AdminMessage.StatsRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.rpc.NoReply;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.NodeStats;
import dev.coppice.server.health.StatusBuilder.DirectoryView;
import dev.coppice.server.health.StatusBuilder.Observation;
import dev.coppice.server.health.StatusBuilder.Observations;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.function.Consumer;

/** Answers status requests without the directory, from this node's map and a call to each node. */
public final class StatusSurvey {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(600);

  private final NodeContext context;
  private StatusBatch requests = new StatusBatch();

  public StatusSurvey(NodeContext context) {
    this.context = context;
  }

  /** Joins the running survey, or starts one. */
  public void addRequest(boolean isSummary, Consumer<Message> onReply) {
    boolean isFirst = requests.isEmpty();
    requests.addRequest(isSummary, onReply);
    if (isFirst) {
      callNodes();
    }
  }

  private void callNodes() {
    List<NodeRecord> nodes = List.copyOf(context.map().getNodes());
    var observations =
        new Observations(
            new Long2ObjectOpenHashMap<>(),
            new LongOpenHashSet(),
            context.scheduler().currentTimeMillis());
    for (NodeRecord node : nodes) {
      String address = context.map().getAddress(node.nodeId());
      Consumer<Message> onReply =
          reply -> {
            if (reply instanceof StatsReply(NodeStats stats) && stats.nodeId() == node.nodeId()) {
              observations
                  .byNodeId()
                  .put(node.nodeId(), new Observation(stats.load(), stats.health()));
            } else {
              observations.unresponsiveNodeIds().add(node.nodeId());
            }
            if (observations.byNodeId().size() + observations.unresponsiveNodeIds().size()
                == nodes.size()) {
              evaluateHealth(nodes, observations);
            }
          };
      if (address == null) {
        onReply.accept(new NoReply());
      } else {
        context.rpc().call(address, new StatsRequest(), TIMEOUT_NANOS, onReply);
      }
    }
  }

  /** The worker gets a copy of the map without the tree, so the cells are not in tree order. */
  private void evaluateHealth(List<NodeRecord> nodes, Observations observations) {
    StatusBatch batch = requests;
    requests = new StatusBatch();
    List<Placement> placements = context.map().getActivePlacements();
    List<CollectionRecord> records = context.map().getCollections().streamRecords().toList();
    int treeNodeCount = context.map().getCollections().countTreeNodes();
    var mapCopy = new ClusterMap(context.map().getClusterId(), context.getSettings());
    Problem problem = ProblemFinder.createDirectoryProblem(context.rpc());
    context
        .workers()
        .submitAdvisory(
            Workers.Lane.COPY,
            StatusBatch.TASK_NAME,
            () -> {
              mapCopy.learnFacts(nodes);
              mapCopy.learnFacts(records);
              mapCopy.learnFacts(placements);
              return batch.prepareReplies(
                  new StatusBuilder(
                      mapCopy, treeNodeCount, observations, DirectoryView.NONE, problem));
            },
            Runnable::run,
            batch::failRequests);
  }
}
