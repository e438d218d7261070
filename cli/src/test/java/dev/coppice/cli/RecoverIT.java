package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.coppice.client.ClientOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.Query;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.status.ClusterStatus.GroupStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Rebuilds a cell with {@code coppice recover}, and then lets its old voters return. */
@Timeout(300)
class RecoverIT {
  private static final int CLUSTER_SIZE = 5;
  private static final int POINT_COUNT = 200;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;

  @BeforeEach
  void startCluster() throws Exception {
    cluster = new TestCluster(directory);
    cluster.create(CLUSTER_SIZE, "--dimension", 1, "--id-shards", 4);
  }

  @AfterEach
  void stopCluster() throws Exception {
    cluster.destroy();
  }

  @Test
  void rebuildsALostCellAndEvictsItsOldVoters() throws Exception {
    try (CoppiceClient client = cluster.connect()) {
      upsertPoints(client, 0);
      GroupStatus cell = client.getStatus().cells().getFirst();
      List<String> lostAddresses = cell.voters().subList(0, 2);
      cluster.killNodes(
          IntStream.range(0, CLUSTER_SIZE)
              .filter(
                  index ->
                      lostAddresses.contains(
                          cluster.readNodes().get(index).get("address").asString()))
              .toArray());

      assertThat(cluster.run("recover").checkSuccess())
          .contains("cell 1", "1 of 3 voters", "Nothing was changed")
          .contains(lostAddresses)
          .doesNotContain("DATA AT RISK");
      assertThatThrownBy(() -> client.search(createQueryForAll()))
          .isInstanceOf(CoppiceException.class);

      assertThat(cluster.run("recover", "--yes").errorOutput()).contains("needs the --plan");

      assertThat(cluster.runRecovery().checkSuccess())
          .contains("Copied 200 rows", "Recovered 1 group.");
      checkPoints(client, 0);
      upsertPoints(client, 1000);

      cluster.start();
      checkPoints(client, 1000);
      assertThat(cluster.run("recover", "--yes").checkSuccess())
          .contains("Every group is available.");
    }
    for (int index = 0; index < CLUSTER_SIZE; index++) {
      JsonNode node = cluster.readNodes().get(index);
      List<String> seeds = List.of(node.get("address").asString());
      try (CoppiceClient client = CoppiceClient.connect(ClientOptions.create(seeds))) {
        checkPoints(client, 1000);
      }
    }
  }

  @Test
  void evictsNoPausedNode() throws Exception {
    try (CoppiceClient client = cluster.connect()) {
      List<String> voters = client.getStatus().cells().getFirst().voters();
      List<JsonNode> nodes = cluster.readNodes().valueStream().toList();
      int[] indexes =
          IntStream.range(0, CLUSTER_SIZE)
              .filter(index -> voters.contains(nodes.get(index).get("address").asString()))
              .limit(2)
              .toArray();
      String pausedAddress = nodes.get(indexes[0]).get("address").asString();
      cluster.killNodes(indexes[1]);
      cluster.pauseNode(indexes[0]);
      try {
        assertThat(
                cluster
                    .run("recover", "--yes", "--plan", "0", "--evict", pausedAddress)
                    .errorOutput())
            .contains("still accept connections", pausedAddress);
        assertThat(client.recover(new RecoveryOptions(false, true, true), _ -> {}).error())
            .contains("still accept connections", pausedAddress)
            .doesNotContain(nodes.get(indexes[1]).get("address").asString());
      } finally {
        cluster.killNodes(indexes[0]);
      }
    }
  }

  /** Gives each id the vector {@code offset + id}. */
  private static void upsertPoints(CoppiceClient client, int offset) {
    float[] vectors = new float[POINT_COUNT];
    IntStream.range(0, POINT_COUNT).forEach(id -> vectors[id] = offset + id);
    client.upsert(LongStream.range(0, POINT_COUNT).toArray(), vectors);
  }

  private static Query createQueryForAll() {
    return Query.create(new float[] {0}, POINT_COUNT + 1);
  }

  private static void checkPoints(CoppiceClient client, int offset) {
    assertThat(client.search(createQueryForAll()).neighbors())
        .extracting(neighbor -> tuple(neighbor.id(), neighbor.distance()))
        .containsExactlyElementsOf(
            LongStream.range(0, POINT_COUNT)
                .mapToObj(id -> tuple(id, (double) (offset + id)))
                .toList());
  }
}
