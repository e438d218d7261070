package dev.coppice.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.net.NodeMemory.Priority;
import org.junit.jupiter.api.Test;

final class NodeMemoryTest {
  private static final long HEAP_BYTES = 1 << 20;

  private final NodeMemory memory = new NodeMemory(HEAP_BYTES);

  @Test
  void accountsWhoseSharesExceedTheHeapStayWithinItTogether() {
    for (Priority priority : Priority.values()) {
      for (int index = 0; index < 3; index++) {
        fillAccount(memory.openAccount(priority, HEAP_BYTES / 4));
      }
    }
    assertThat(memory.getUsedBytes()).isLessThan(HEAP_BYTES);
  }

  @Test
  void eachPriorityHasRoomWhenTheLowerOnesAreFull() {
    for (Priority priority : Priority.values()) {
      MemoryBudget budget = memory.openAccount(priority, HEAP_BYTES);
      fillAccount(budget);
      assertThat(budget.getUsedBytes()).isGreaterThanOrEqualTo(HEAP_BYTES / 16);
      assertThat(memory.getUsedBytes()).isEqualTo(memory.getCeilingBytes(priority));
    }
  }

  @Test
  void stateThatFillsTheHeapLeavesRequestsTheirGuaranteedPartAndCachesNothing() {
    MemoryBudget state = memory.openAccount(Priority.STATE, HEAP_BYTES);
    MemoryBudget requests = memory.openAccount(Priority.REQUEST, 1600);
    state.setUsedBytes(HEAP_BYTES);
    assertThat(memory.openAccount(Priority.CACHE, 1600).tryAcquire(1)).isFalse();
    assertThat(requests.getFreeBytes()).isEqualTo(100);
    assertThat(requests.tryAcquire(100)).isTrue();
    assertThat(requests.tryAcquire(1)).isFalse();

    state.setUsedBytes(0);
    assertThat(requests.tryAcquire(1500)).isTrue();
    assertThat(memory.getUsedBytes()).isEqualTo(1600);
  }

  @Test
  void refusalShrinksTheGaugesSoThatARetrySucceeds() {
    long cacheLimitBytes = HEAP_BYTES / 2;
    memory.addGauge(() -> memory.adjustLimit(cacheLimitBytes));
    memory.updateGauges();
    MemoryBudget requests = memory.openAccount(Priority.HTTP_REQUEST, HEAP_BYTES / 2);
    assertThat(requests.tryAcquire(HEAP_BYTES / 4)).isFalse();

    memory.updateGauges();
    assertThat(requests.tryAcquire(HEAP_BYTES / 4)).isTrue();
    requests.release(HEAP_BYTES / 4);

    memory.updateGauges();
    assertThat(memory.adjustLimit(cacheLimitBytes)).isEqualTo(cacheLimitBytes);
  }

  @Test
  void rejoiningNodeKeepsOnlyTheChargesOfHttpRequests() {
    memory.openAccount(Priority.HTTP_REQUEST, 100).charge(10);
    memory.openAccount(Priority.STATE, 100).charge(20);
    memory.closeNodeAccounts();
    assertThat(memory.getUsedBytes()).isEqualTo(10);
  }

  private static void fillAccount(MemoryBudget budget) {
    boolean isAcquired;
    do {
      isAcquired = budget.tryAcquire(1024);
    } while (isAcquired);
  }
}
