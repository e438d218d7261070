package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.client.WriteCaller;
import dev.coppice.protocol.cluster.ClusterSettings;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway's write waits while the nodes drop their tables of recent writes, of 512 ids each. */
final class DroppedWriteTest {
  private static final List<String> ADDRESSES = List.of("server0:1", "server1:1", "server2:1");
  private static final long[] IDS = {7};
  private static final long[] BULK_IDS = LongStream.range(1000, 4000).toArray();

  private final ManualCluster cluster = new ManualCluster(1);
  private ClientCore gateway;
  private ClientCore other;

  /** A write to ids whose vectors are {@code [0]}. */
  enum Kind {
    CHANGE,
    NO_CHANGE,
    DELETE
  }

  @BeforeEach
  void startCluster() {
    cluster.settings = new ClusterSettings(1, 1, 100_000, true, true);
    cluster.limitWriteMemory(128 << 10);
    cluster.foundCluster(ADDRESSES, 3);
    gateway = cluster.connect(ADDRESSES);
    other = cluster.connect(ADDRESSES);
  }

  @Test
  void writesLargerThanTheTableSucceed() {
    for (float value : new float[] {0, 1, 1}) {
      upsertPoints(gateway, BULK_IDS, value, cluster.createRemoteCaller());
    }
    for (int count = 0; count < 2; count++) {
      cluster.await(() -> gateway.delete(BULK_IDS, null, cluster.createRemoteCaller()));
    }

    assertThat(cluster.await(() -> other.get(BULK_IDS[BULK_IDS.length - 1]))).isEmpty();
  }

  @Test
  void overwriteOfAnEarlierWriteSucceeds() {
    upsertPoints(other, IDS, 0, WriteCaller.WAITING);
    cluster.runSeconds(1);
    WriteCaller caller = cluster.createRemoteCaller();
    upsertPoints(other, BULK_IDS, 0, WriteCaller.WAITING);

    upsertPoints(gateway, IDS, 2, caller);

    assertThat(cluster.await(() -> other.get(IDS[0])).orElseThrow()).containsExactly(2);
  }

  @ParameterizedTest
  @CsvSource({
    "CHANGE,CHANGE",
    "NO_CHANGE,CHANGE",
    "NO_CHANGE,NO_CHANGE",
    "DELETE,CHANGE",
    "DELETE,DELETE"
  })
  void lateWriteDoesNotReplaceADroppedOne(Kind laterKind, Kind bulkKind) {
    upsertPoints(other, IDS, 0, WriteCaller.WAITING);
    upsertPoints(other, BULK_IDS, 0, WriteCaller.WAITING);
    cluster.runSeconds(1);
    WriteCaller caller = cluster.createRemoteCaller();
    cluster.runSeconds(1);
    writePoints(IDS, laterKind);
    float[] expected = cluster.await(() -> other.get(IDS[0])).orElse(null);
    writePoints(BULK_IDS, bulkKind);

    assertThatThrownBy(() -> upsertPoints(gateway, IDS, 2, caller))
        .hasMessageContaining("more writes than it can track");
    assertThat(cluster.await(() -> other.get(IDS[0])).orElse(null)).isEqualTo(expected);
  }

  private void writePoints(long[] ids, Kind kind) {
    if (kind == Kind.DELETE) {
      cluster.await(() -> other.delete(ids, null));
    } else {
      upsertPoints(other, ids, kind == Kind.CHANGE ? 1 : 0, WriteCaller.WAITING);
    }
  }

  private void upsertPoints(ClientCore client, long[] ids, float value, WriteCaller caller) {
    float[] vectors = new float[ids.length];
    Arrays.fill(vectors, value);
    cluster.await(() -> client.upsert(ids, vectors, null, caller));
  }
}
