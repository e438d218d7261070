package dev.coppice.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

class PortsTest {
  @Test
  void avoidsEphemeralPortsUnlessThereAreNoOthers() {
    assertThat(Ports.listBasePorts(20, new Ports.Range(16_384, 32_767)))
        .startsWith(10_000)
        .endsWith(16_364);
    assertThat(Ports.listBasePorts(20, new Ports.Range(1024, 15_000))).startsWith(15_001);
    assertThat(Ports.listBasePorts(20, new Ports.Range(1024, 65_535))).isNotEmpty();
  }

  /** Without reservations, 250 random pairs of 10,000 ports almost certainly overlap. */
  @Test
  void noPortIsChosenTwiceWhileNothingListensOnIt() throws IOException {
    Set<Integer> ports = new HashSet<>();
    for (int index = 0; index < 250; index++) {
      int basePort = Ports.findFreeBasePort(1);
      assertThat(ports.add(basePort) && ports.add(basePort + 1)).isTrue();
    }
  }
}
