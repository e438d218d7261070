package dev.coppice.formats.reader;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class IdCountsTest {
  @Test
  void agreesWithASetForAnyRunLength() throws IOException {
    var random = new SplittableRandom(1);
    for (int trial = 0; trial < 300; trial++) {
      int bound = 1 << random.nextInt(1, 16);
      long[] ids = random.longs(random.nextInt(200), -bound, bound).toArray();
      if (random.nextInt(4) == 0) {
        Arrays.sort(ids);
      }

      IdCounts counts = IdCounts.countIds(row -> ids[(int) row], ids.length, random.nextInt(1, 50));

      assertThat(counts.distinctCount()).isEqualTo(LongStream.of(ids).distinct().count());
      assertThat(counts.repeatedId().isPresent()).isEqualTo(counts.distinctCount() < ids.length);
      counts
          .repeatedId()
          .ifPresent(
              repeated ->
                  assertThat(LongStream.of(ids).filter(id -> id == repeated))
                      .hasSizeGreaterThan(1));
    }
  }

  @Test
  void recognizesRowIndexes() throws IOException {
    assertThat(IdCounts.countIds(row -> row, 5).areRowIndexes()).isTrue();
    assertThat(IdCounts.countIds(row -> row + 1, 5).areRowIndexes()).isFalse();
    assertThat(IdCounts.countIds(row -> 4 - row, 5).areRowIndexes()).isFalse();
  }
}
