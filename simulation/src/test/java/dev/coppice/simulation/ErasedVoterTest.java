package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster of two nodes, of which one finds an empty node at the other's address. */
final class ErasedVoterTest {
  private static final List<String> SEEDS = List.of("a0:1", "a1:1");

  /**
   * A voter on the other side of a partition looks like one that has stopped. So the runs in which
   * either voter is replaced on another machine can happen at once, and only one may serve.
   */
  @Test
  void atMostOneVoterReplacesTheOtherWithoutProofThatItHasStopped() {
    var outcomes = new ArrayList<Boolean>();
    for (int replacedIndex = 0; replacedIndex < SEEDS.size(); replacedIndex++) {
      outcomes.add(recoversAfterReplacement(replacedIndex, "other-machine"));
    }
    assertThat(outcomes).containsExactly(false, true);
  }

  @ParameterizedTest
  @CsvSource({"0", "1"})
  void eitherVoterIsReplacedOnItsOwnSocket(int replacedIndex) {
    assertThat(recoversAfterReplacement(replacedIndex, "")).isTrue();
  }

  private static boolean recoversAfterReplacement(int replacedIndex, String machineId) {
    var cluster = new ManualCluster(1);
    Server replaced = cluster.foundCluster(SEEDS, 2).get(replacedIndex);
    replaced.kill();
    Server successor = cluster.start(replaced.address, SEEDS, new InMemoryDisk(), machineId);
    cluster.runSeconds(60);
    return successor.node.isRecovered();
  }
}
