package dev.coppice.server.query;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SlowQueryLogTest {
  private final List<String> lines = new ArrayList<>();
  private final SlowQueryLog log = new SlowQueryLog(lines::add, 0);

  @Test
  void logsOnlySlowSearchesAndCountsThoseBetweenTwoLines() {
    recordSearch(0, 99);
    recordSearch(0, 100);
    recordSearch(1000, 3000);
    recordSearch(5000, 5200);

    assertThat(lines)
        .containsExactly(
            "slow search: duration_ms=100 collection_id=3 k=7 has_filter=false error=UNAVAILABLE"
                + " omitted_count=0",
            "slow search: duration_ms=200 collection_id=3 k=7 has_filter=false error=UNAVAILABLE"
                + " omitted_count=1");
  }

  private void recordSearch(long startMillis, long endMillis) {
    log.recordSearch(
        3,
        new SearchRequest(new float[] {0}, 7, false, 1000),
        new ErrorReply(ErrorCode.UNAVAILABLE, ""),
        MILLISECONDS.toNanos(startMillis),
        MILLISECONDS.toNanos(endMillis));
  }
}
