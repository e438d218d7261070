package dev.coppice.geometry.clustering;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.IntList;
import org.junit.jupiter.api.Test;

final class LinkageOrderTest {
  @Test
  void keepsDenseSetsContiguousDespiteStrayEdges() {
    int setCount = 7;
    int vertexCount = 70;
    var order = new LinkageOrder(vertexCount + 1);
    for (int first = 0; first < vertexCount; first++) {
      for (int second = first + setCount; second < vertexCount; second += setCount) {
        order.addEdge(first, second, 10);
      }
      order.addEdge(first, (first + 1) % vertexCount, 3);
    }

    IntList result = order.computeOrder();

    assertThat(result.toIntArray()).hasSize(vertexCount + 1).doesNotHaveDuplicates();
    for (int index = 0; index < vertexCount; index++) {
      assertThat(result.getInt(index) % setCount)
          .isEqualTo(result.getInt(index - index % 10) % setCount);
    }
  }
}
