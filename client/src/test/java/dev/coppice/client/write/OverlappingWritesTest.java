package dev.coppice.client.write;

import static dev.coppice.protocol.cluster.CollectionSpec.DEFAULT_ID;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import dev.coppice.client.write.OverlappingWrites.LaterWrite;
import java.util.ArrayList;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class OverlappingWritesTest {
  private static final long[] IDS = {7};

  private final OverlappingWrites overlaps = new OverlappingWrites();

  @Test
  @Timeout(value = 30, threadMode = SEPARATE_THREAD)
  void costOfADividedCallDoesNotGrowWithOtherCalls() {
    var callers = new ArrayList<WriteCaller>();
    for (long firstId = 0; firstId < 200_000; firstId += 200) {
      var caller = new WriteFuture(new LatestTokens(), Runnable::run);
      long[] ids = LongStream.range(firstId, firstId + 200).toArray();
      overlaps.openDividedCall(caller, ids);
      long callNumber = overlaps.assignCallNumber(caller);
      overlaps.openRows(DEFAULT_ID, ids, callNumber, true);
      LongStream.of(ids)
          .forEach(id -> overlaps.closeRow(DEFAULT_ID, id, callNumber, LaterWrite.ACKNOWLEDGED));
      callers.add(caller);
    }

    callers.forEach(overlaps::closeDividedCall);

    overlaps.openRows(DEFAULT_ID, new long[] {199_999}, 1, true);
    assertThat(overlaps.findLaterWrite(DEFAULT_ID, 199_999, 1))
        .isEqualTo(LaterWrite.NONE_OR_REFUSED);
  }

  @Test
  void idIsTrackedUntilItsLastDividedCallEnds() {
    var first = new WriteFuture(new LatestTokens(), Runnable::run);
    var second = new WriteFuture(new LatestTokens(), Runnable::run);
    overlaps.openDividedCall(first, IDS);
    overlaps.openDividedCall(second, new long[] {7, 7});
    overlaps.openRows(DEFAULT_ID, IDS, 2, true);
    overlaps.closeRow(DEFAULT_ID, 7, 2, LaterWrite.ACKNOWLEDGED);
    overlaps.closeDividedCall(second);

    overlaps.openRows(DEFAULT_ID, IDS, 1, true);
    assertThat(overlaps.findLaterWrite(DEFAULT_ID, 7, 1)).isEqualTo(LaterWrite.ACKNOWLEDGED);

    overlaps.closeRow(DEFAULT_ID, 7, 1, LaterWrite.ACKNOWLEDGED);
    overlaps.closeDividedCall(first);
    overlaps.openRows(DEFAULT_ID, IDS, 1, true);
    assertThat(overlaps.findLaterWrite(DEFAULT_ID, 7, 1)).isEqualTo(LaterWrite.NONE_OR_REFUSED);
  }

  @Test
  void boundedCallerKeepsTheOrderOfItsCaller() {
    var caller =
        new BoundedCaller(
            new WriteFuture(new LatestTokens(), Runnable::run), new CompletableFuture<>());

    assertThat(caller.mayStopWaitingUndetected()).isTrue();
  }
}
