package dev.coppice.server.replica.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.message.MachineImage;
import dev.coppice.server.message.SnapshotMessage.SnapshotOffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SnapshotRelayTest {
  private static final SnapshotOffer OFFER =
      new SnapshotOffer(
          1,
          new SnapshotMetadata(1, 1, new Configuration(1, new long[] {1}, new long[0])),
          new MachineImage(new byte[0], List.of()),
          new long[] {600});

  @Test
  void relayIsChargedUntilItsLastReferenceIsReleased() {
    var budget = new MemoryBudget(1000);
    var results = new ArrayList<byte[]>();
    byte[] chunk = {7};
    SnapshotRelay relay = SnapshotRelay.tryCreate(OFFER, budget);
    relay.retain();
    relay.release();
    relay.addChunk(1, 0, chunk);
    relay.readChunk(1, 0, results::add);
    assertThat(SnapshotRelay.tryCreate(OFFER, budget)).isNull();

    relay.release();
    relay.addChunk(1, 1, chunk);
    relay.readChunk(1, 0, results::add);
    relay.readChunk(1, 1, results::add);
    assertThat(results).containsExactly(chunk, null, null);
    assertThat(budget.getUsedBytes()).isZero();
  }
}
