package dev.coppice.server.idshard;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.server.cell.CellFixture;
import java.util.List;
import org.junit.jupiter.api.Test;

final class IdShardTest {
  private final CellFixture fixture = new CellFixture();
  private final IdShard shard =
      new IdShard(fixture.context, fixture.getCollection(), 0, new byte[0], List.of());

  /**
   * A retry that follows a redirect has a fresh token, so only its session keeps it from applying.
   */
  @Test
  void sessionsThatFitTheMemoryLast30Minutes() {
    SessionTable sessions = shard.getSessions();
    SessionTableTest.accept(sessions, "writer", 1);
    SessionTableTest.accept(sessions, "writer", 2);
    for (int index = 0; index < 20_500; index++) {
      SessionTableTest.accept(sessions, "client-" + index, 1);
    }

    sessions.advanceClock(MINUTES.toMillis(30));

    assertThat(sessions.isAbandoned("writer", 1)).isTrue();
  }
}
