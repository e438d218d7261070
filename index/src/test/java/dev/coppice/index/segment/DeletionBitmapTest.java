package dev.coppice.index.segment;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DeletionBitmapTest {
  @Test
  void copiesStayIndependentOfEachOther() {
    var random = new SplittableRandom(1);
    var bitmaps = new ArrayList<>(List.of(new DeletionBitmap()));
    var expected = new ArrayList<>(List.of(new BitSet()));
    for (int step = 1; step < 3000; step++) {
      int index = random.nextInt(bitmaps.size());
      if (random.nextInt(50) == 0) {
        bitmaps.add(bitmaps.get(index).copy());
        expected.add((BitSet) expected.get(index).clone());
      } else {
        int row = random.nextInt(10 * step);
        bitmaps.get(index).add(row);
        expected.get(index).set(row);
      }
    }

    for (int index = 0; index < bitmaps.size(); index++) {
      long[] words = bitmaps.get(index).toWords();
      assertThat(words).isEqualTo(expected.get(index).toLongArray());
      assertThat(bitmaps.get(index).getCount()).isEqualTo(expected.get(index).cardinality());
      assertThat(DeletionBitmap.fromWords(words).toWords()).isEqualTo(words);
    }
  }
}
