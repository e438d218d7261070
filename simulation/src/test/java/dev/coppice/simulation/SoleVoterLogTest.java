package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** A single node has no peer that would reveal the loss of its log's end. */
final class SoleVoterLogTest {
  private static final List<String> ADDRESSES = List.of("a0:1");

  @Test
  void powerLossKeepsTheSyncedSequenceOfAnAcknowledgedWrite() {
    var cluster = new ManualCluster(1);
    Server server = cluster.foundCluster(ADDRESSES, 1).getFirst();
    ClientCore client = cluster.connect(ADDRESSES);
    cluster.runSeconds(2);

    cluster.await(() -> client.upsert(new long[] {7}, new float[] {1}, null));

    List<String> expectedNames = findSyncedNames(server.disk);
    assertThat(expectedNames).hasSize(1);
    for (int seed = 0; seed < 20; seed++) {
      InMemoryDisk copy = server.disk.copy();
      copy.crash(new SplittableRandom(seed));
      assertThat(findSyncedNames(copy)).isEqualTo(expectedNames);
    }
  }

  private static List<String> findSyncedNames(InMemoryDisk disk) {
    return disk.list().stream().filter(name -> name.startsWith("synced-")).toList();
  }
}
