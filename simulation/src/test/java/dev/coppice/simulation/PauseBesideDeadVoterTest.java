package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One voter of a cell dies, and another pauses around the time of the first one's replacement. */
final class PauseBesideDeadVoterTest {
  private static final List<String> ADDRESSES =
      IntStream.range(0, 7).mapToObj(index -> "server" + index + ":1").toList();

  static LongStream createSeeds() {
    return LongStream.range(0, Long.getLong("fuzz.seedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("createSeeds")
  void cellServesWithinThreeSecondsOfTheResume(long seed) {
    var cluster = new ManualCluster(seed);
    var voters = new ArrayList<Server>(cluster.foundCluster(ADDRESSES, 3));
    voters.removeIf(server -> ReplicaFinder.findReplica(server, Ids.FIRST_LABEL).isEmpty());
    Collections.shuffle(voters, cluster.events.getRandom());
    ClientCore client = cluster.connect(ADDRESSES);

    voters.get(0).kill();
    sendRequests(cluster, client, cluster.events.getRandom().nextInt(12_000, 20_000));
    voters.get(1).process.pause(SECONDS.toNanos(7));
    sendRequests(cluster, client, 7000 + 2000);
    List<CompletableFuture<?>> results = sendRequests(cluster, client, 100);
    sendRequests(cluster, client, 900);

    assertThat(results).allSatisfy(result -> assertThat(result).isCompleted());
  }

  /** Starts a search and an upsert every 20 ms. */
  private static List<CompletableFuture<?>> sendRequests(
      ManualCluster cluster, ClientCore client, int durationMillis) {
    var results = new ArrayList<CompletableFuture<?>>();
    for (int elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 20) {
      cluster.clientProcess.execute(
          () -> {
            results.add(client.search(Query.create(new float[1], 1)));
            results.add(
                client.upsert(
                    new long[] {cluster.events.getRandom().nextInt(500)}, new float[1], null));
          });
      cluster.events.runFor(MILLISECONDS.toNanos(20));
    }
    return results;
  }
}
