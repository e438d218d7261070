package dev.coppice.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.backup.format.Layer;
import dev.coppice.protocol.message.StoredObject;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CursorBudgetTest {
  private final CursorBudget budget = new CursorBudget(120 << 20);

  @ParameterizedTest
  @CsvSource({"10, 2", "20, 1", "30, 1"})
  void concurrentShardsFitAThirdOfTheHeap(int layerCount, int maxShardCount) {
    var openCount = new AtomicInteger();
    var maxOpenCount = new AtomicInteger();

    var _ =
        Requests.runAll(
            Collections.nCopies(16, createLayers(layerCount)),
            layers -> {
              budget.runWithinBudget(
                  layers,
                  () -> {
                    maxOpenCount.accumulateAndGet(openCount.incrementAndGet(), Math::max);
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(5));
                    openCount.decrementAndGet();
                  });
              return true;
            });

    assertThat(maxOpenCount.get()).isBetween(1, maxShardCount);
  }

  @Test
  void shardThatCannotFitIsRefused() {
    assertThatThrownBy(() -> budget.runWithinBudget(createLayers(41), () -> {}))
        .hasMessageContainingAll("41 layers", "-Xmx");
  }

  private static List<Layer> createLayers(int layerCount) {
    var chunk = new Layer.Chunk(new StoredObject(1, 1, 2 << 20, 0), 1, 0);
    return Collections.nCopies(layerCount, new Layer(List.of(chunk, chunk)));
  }
}
