package dev.coppice.client.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RowSamplerTest {
  @Test
  void samplesDistinctRowsFromTheWholeInput() {
    var sampler = new RowSampler(100_000, 1000, 2);
    for (int row = 0; row < 100_000; row += 2) {
      sampler.addRows(new float[] {row, 1, row + 1, 1});
    }
    float[] sample = sampler.getSample();
    assertThat(IntStream.range(0, 1000).map(index -> (int) sample[2 * index + 1])).containsOnly(1);
    int[] rows = IntStream.range(0, 1000).map(index -> (int) sample[2 * index]).toArray();
    assertThat(rows).doesNotHaveDuplicates();
    assertThat(IntStream.of(rows).filter(row -> row < 50_000).count()).isBetween(430L, 570L);
  }
}
