package dev.coppice.repair.eviction;

import static dev.coppice.repair.eviction.RepairVersions.createFirst;
import static dev.coppice.repair.eviction.RepairVersions.isSuperseded;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RepairVersionsTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void runSupersedesTheOneThatItsPlanKnew() {
    long first = createFirst(0, random);
    long second = createFirst(first + 2, random);

    assertThat(second).isGreaterThan(first + 3);
    assertThat(isSuperseded(first + 3, second)).isTrue();
    assertThat(isSuperseded(second, first + 3)).isFalse();
    assertThat(isSuperseded(first, first + 3)).isFalse();
  }

  @Test
  void concurrentRunsRefuseEachOther() {
    long first = createFirst(0, random);
    long second = createFirst(0, random);

    assertThat(isSuperseded(first, second)).isTrue();
    assertThat(isSuperseded(second, first)).isTrue();
  }
}
