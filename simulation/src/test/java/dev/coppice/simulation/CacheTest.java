package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.planner.message.Operation.Split;
import dev.coppice.planner.message.Operation.SplitCause;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.Fact.CacheSet;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.PurgeRequest;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.rpc.Rpc;
import dev.coppice.server.directory.DirectoryLeader;
import dev.coppice.server.message.CacheMessage.CacheNotice;
import dev.coppice.server.message.MembershipMessage.OperationOrder;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.simulation.ManualCluster.Server;
import dev.coppice.simulation.SimulatedNetwork.Rule;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One cell with six caches: two pull from the followers, and the others through relays. */
final class CacheTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 9).mapToObj(index -> "a" + index + ":1").toList();
  private static final long LABEL = Ids.FIRST_LABEL;
  private static final int DIMENSION = 64;
  private static final SearchRequest SEARCH =
      new SearchRequest(new float[DIMENSION], 1, false, 1000);

  private final ManualCluster cluster = new ManualCluster(1);
  private final List<Server> servers;
  private final List<Server> voters;
  private final List<Server> caches;
  private final Server leader;
  private final ClientCore client;
  private final Rpc reader;
  private int value;

  CacheTest() {
    cluster.settings = new ClusterSettings(DIMENSION, 1, 1 << 20, /* isBalancerEnabled= */ false);
    cluster.limitWriteMemory(1 << 20);
    cluster.tuning = cluster.tuning.withCacheFanOut(1);
    servers = cluster.foundCluster(ADDRESSES, ADDRESSES.size());
    client = cluster.connect(ADDRESSES);
    reader = cluster.createClientRpc();
    overwritePoint();
    leader = ReplicaFinder.findLeader(servers, LABEL);
    voters =
        servers.stream()
            .filter(server -> ReplicaFinder.findReplica(server, LABEL).isPresent())
            .toList();
    caches = servers.stream().filter(server -> !voters.contains(server)).toList();
  }

  @Test
  void cachesChangeNoConfigurationAndGetNothingFromTheLeader() {
    long version = getConfigurationVersion();
    long copiedBytes = getCount(leader, Counter.COPIED_BYTES);
    startCaches();
    cluster.runSeconds(1);
    long sentBytes = getCount(leader, Counter.CACHE_SENT_BYTES);

    for (int round = 0; round < 20; round++) {
      overwritePoint();
      caches.forEach(this::checkRead);
    }

    assertThat(getConfigurationVersion()).isEqualTo(version);
    assertThat(getCount(leader, Counter.COPIED_BYTES)).isEqualTo(copiedBytes);
    assertThat(getCount(leader, Counter.CACHE_SENT_BYTES)).isEqualTo(sentBytes);
    assertThat(caches).allMatch(cache -> getCount(cache, Counter.CACHE_READS) >= 20);

    setCaches(List.of());
    cluster.waitUntil(() -> caches.stream().allMatch(cache -> cache.node.getCaches().isEmpty()));
  }

  @ParameterizedTest
  @ValueSource(strings = {"relay", "follower", "leader"})
  void readsReplaceAPausedSourceWithin100Millis(String role) {
    startCaches();
    cluster.runSeconds(1);
    Server paused =
        switch (role) {
          case "relay" -> caches.getFirst();
          case "leader" -> leader;
          default ->
              voters.stream().filter(voter -> !voter.equals(leader)).findFirst().orElseThrow();
        };
    paused.process.pause(SECONDS.toNanos(3));

    for (int round = 0; round < 50; round++) {
      for (Server cache : caches.subList(1, caches.size())) {
        long startNanos = cluster.events.getNowNanos();
        checkRead(cache);
        assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(100));
      }
    }
  }

  @Test
  void writesDoNotWaitForSilentCachesWhichThenCopyAgain() {
    startCaches();
    cluster.network.addRule(
        (_, _, type) -> type.startsWith("CachePull") ? Rule.DROP : 0, SECONDS.toNanos(10));
    long startNanos = cluster.events.getNowNanos();

    overwritePoint();
    assertThat(cluster.events.getNowNanos() - startNanos).isLessThan(MILLISECONDS.toNanos(100));
    caches.forEach(cache -> assertThat(read(cache)).isSubsetOf((double) value * value));

    // These entries exceed the voters' buffers.
    insertDistantPoints(4000);
    cluster.waitUntil(
        () -> caches.stream().allMatch(cache -> getCount(cache, Counter.CACHE_COPIES) > 1));
    waitUntilServing();
    caches.forEach(this::checkRead);
  }

  @Test
  void cellWithoutMajorityIsUnavailableAndItsCachesFollowTheRecovery() {
    startCaches();
    voters.subList(0, 2).forEach(Server::kill);

    caches.forEach(cache -> assertThat(read(cache)).isEmpty());
    Throwable failure =
        cluster.await(
            () -> client.search(Query.create(new float[DIMENSION], 1)).handle((_, e) -> e));
    assertThat(CoppiceException.unwrapFailure(failure))
        .isInstanceOfSatisfying(
            CoppiceException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));

    cluster.runRepair(caches.stream().map(cache -> cache.address).toList());
    cluster.runSeconds(2);
    assertThat(caches).allMatch(cache -> cache.node.getCaches().isEmpty());
    caches.forEach(this::checkRead);
  }

  @Test
  void cacheThatLagsBehindBeginCopiesTheNewCellOnlyOnceItIsStaged() {
    long newLabel = 1 << 20;
    insertDistantPoints(200);
    startCaches();
    cluster.network.addRule(
        (_, _, type) -> type.startsWith("CachePull") || type.equals("HandoffChunk") ? Rule.DROP : 0,
        SECONDS.toNanos(6));
    long[] voterNodeIds = caches.subList(0, 3).stream().mapToLong(Server::getNodeId).toArray();
    var split = new Split(LABEL, SplitCause.SIZE, newLabel, voterNodeIds, new long[0]);
    cluster.await(() -> cluster.call(leader.address, new OperationOrder(split)));
    cluster.runSeconds(1);
    Server cache = caches.getLast();
    var cacheSet = new CacheSet(newLabel, 1, new long[] {cache.getNodeId()});
    var placement = new Placement(newLabel, 1, voterNodeIds, new long[0]);

    var _ =
        cluster.call(cache.address, new CacheNotice(cacheSet, placement, /* isStaged= */ false));
    cluster.runSeconds(1);
    assertThat(getCount(cache, Counter.CACHE_COPIES)).isEqualTo(1);

    var _ = cluster.call(cache.address, new CacheNotice(cacheSet, placement, /* isStaged= */ true));
    cluster.runSeconds(1);
    assertThat(getCount(cache, Counter.CACHE_COPIES)).isEqualTo(2);
  }

  @Test
  void cacheThatJoinsTheSetDuringTheWarmUpCopiesTheNewCell() {
    long newLabel = 1 << 20;
    insertDistantPoints(200);
    startCaches();
    long[] voterNodeIds = caches.subList(0, 3).stream().mapToLong(Server::getNodeId).toArray();
    var placement = new Placement(newLabel, 1, voterNodeIds, new long[0]);
    Server first = caches.get(3);
    Server second = caches.get(4);
    cluster.network.addRule(
        (_, _, type) -> type.equals("HandoffChunk") ? SECONDS.toNanos(1) : 0, SECONDS.toNanos(1));
    var split = new Split(LABEL, SplitCause.SIZE, newLabel, voterNodeIds, new long[0]);
    var _ = cluster.call(leader.address, new OperationOrder(split));
    announceCaches(placement, List.of(first));
    cluster.waitUntil(() -> getCount(first, Counter.CACHE_COPIES) == 2);

    announceCaches(placement, List.of(first, second));
    cluster.runSeconds(1);

    assertThat(isHandoffOpen()).isTrue();
    assertThat(getCount(second, Counter.CACHE_COPIES)).isEqualTo(2);
  }

  @Test
  void splitDoesNotWaitForACacheThatHasLeftTheSetOfTheDonor() {
    insertDistantPoints(200);
    String blockedAddress = caches.getLast().address;
    cluster.network.addRule(
        (source, _, type) ->
            source.equals(blockedAddress) && type.equals("CacheCopyRequest") ? Rule.DROP : 0,
        SECONDS.toNanos(30));
    setCaches(caches);
    cluster.runSeconds(1);
    long[] voterNodeIds = caches.subList(0, 3).stream().mapToLong(Server::getNodeId).toArray();
    var split = new Split(LABEL, SplitCause.SIZE, 1 << 20, voterNodeIds, new long[0]);
    var _ = cluster.call(leader.address, new OperationOrder(split));
    cluster.runSeconds(2);
    assertThat(isHandoffOpen()).isTrue();

    setCaches(caches.subList(0, caches.size() - 1));
    cluster.runSeconds(2);

    assertThat(isHandoffOpen()).isFalse();
  }

  @Test
  void restartCopiesNoCacheWithoutDemand() {
    startCaches();
    cluster.runSeconds(2);
    servers.forEach(Server::kill);
    List<Server> restarted =
        servers.stream()
            .map(server -> cluster.start(server.address, ADDRESSES, server.disk))
            .toList();
    cluster.runSeconds(20);
    assertThat(restarted).allMatch(server -> getCount(server, Counter.CACHE_COPIES) == 0);
    assertThat(restarted.getFirst().node.getContext().map().getCacheNodeIds(LABEL)).isEmpty();
  }

  @Test
  void cacheWithoutReadsAndWritesPullsTwicePerSecond() {
    startCaches();
    cluster.runSeconds(1);
    Server cache = caches.getLast();
    long pullCount = getCount(cache, Counter.CACHE_PULLS);
    cluster.runSeconds(10);
    assertThat(getCount(cache, Counter.CACHE_PULLS) - pullCount).isBetween(15L, 25L);
    overwritePoint();
    checkRead(cache);
  }

  @Test
  void purgeDropsTheCache() {
    startCaches();
    Server cache = caches.getFirst();
    GroupCopy previous = cache.node.getCaches().getFirst();

    cluster.await(() -> cluster.call(cache.address, new PurgeRequest(1)));

    assertThat(previous.isClosed()).isTrue();
    waitUntilServing();
    caches.forEach(this::checkRead);
  }

  @Test
  void cacheThatOutgrowsItsMemoryIsDroppedAndNotCopiedAgain() {
    setCaches(caches.subList(0, 1));
    Server cache = caches.getFirst();
    cluster.waitUntil(() -> !cache.node.getCaches().isEmpty());

    insertDistantPoints((int) (cluster.tuning.getMaxCacheBytes() / (Float.BYTES * DIMENSION)));
    cluster.runSeconds(2);
    long copyCount = getCount(cache, Counter.CACHE_COPIES);
    cluster.runSeconds(20);

    assertThat(cache.node.getCaches()).isEmpty();
    assertThat(getCount(cache, Counter.CACHE_COPIES)).isEqualTo(copyCount);
    checkRead(cache);
  }

  private void startCaches() {
    setCaches(caches);
    waitUntilServing();
  }

  private void waitUntilServing() {
    cluster.waitUntil(
        () ->
            caches.stream()
                .allMatch(cache -> cache.node.getCaches().stream().anyMatch(GroupCopy::isServing)));
  }

  private void setCaches(List<Server> targets) {
    Server server = ReplicaFinder.findLeader(servers, Ids.DIRECTORY);
    var directory =
        (DirectoryLeader)
            ReplicaFinder.findReplica(server, Ids.DIRECTORY).orElseThrow().getLeaderRole();
    long[] nodeIds = targets.stream().mapToLong(Server::getNodeId).toArray();
    server.process.execute(() -> directory.setCaches(LABEL, nodeIds));
  }

  /** Tells the leader of {@link #LABEL} of a set of unready caches, whose size is its version. */
  private void announceCaches(Placement placement, List<Server> targets) {
    long[] nodeIds = targets.stream().mapToLong(Server::getNodeId).toArray();
    var cacheSet = new CacheSet(placement.groupId(), nodeIds.length, nodeIds, new long[0]);
    var notice = new CacheNotice(cacheSet, placement, /* isStaged= */ false);
    var _ = cluster.call(leader.address, notice);
    var _ = cluster.call(targets.getLast().address, notice);
  }

  private boolean isHandoffOpen() {
    return ReplicaFinder.findReplica(leader, LABEL).orElseThrow().getMachine().hasUnfinishedWork();
  }

  private long getConfigurationVersion() {
    return ReplicaFinder.findReplica(leader, LABEL)
        .orElseThrow()
        .getRaft()
        .getConfiguration()
        .version();
  }

  private static long getCount(Server server, Counter counter) {
    return server.node.getContext().counters().get(counter);
  }

  private void overwritePoint() {
    float[] vector = new float[DIMENSION];
    vector[0] = ++value;
    cluster.await(() -> client.upsert(new long[] {0}, vector, null));
  }

  private void insertDistantPoints(int pointCount) {
    for (int firstId = 1; firstId <= pointCount; firstId += 100) {
      long[] ids = LongStream.range(firstId, firstId + 100).toArray();
      float[] vectors = new float[ids.length * DIMENSION];
      for (int index = 0; index < vectors.length; index++) {
        vectors[index] = cluster.events.getRandom().nextFloat(1000, 2000);
      }
      cluster.await(() -> client.upsert(ids, vectors, null));
    }
  }

  private void checkRead(Server server) {
    assertThat(read(server)).as(server.address).containsExactly((double) value * value);
  }

  /** Returns the squared distances of the answer, or none after a failure. */
  private List<Double> read(Server server) {
    var squaredDistances = new ArrayList<Double>();
    if (cluster.await(() -> cluster.call(reader, server.address, SEARCH))
        instanceof SearchReply reply) {
      for (double squaredDistance : reply.squaredDistances()) {
        squaredDistances.add(squaredDistance);
      }
    }
    return squaredDistances;
  }
}
