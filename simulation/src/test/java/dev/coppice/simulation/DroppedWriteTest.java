package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.ClientCore;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.message.HttpToken;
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
  private SimulatedGateway gateway;
  private ClientCore other;

  /** A write to ids whose vectors are {@code [0]}. */
  enum Kind {
    CHANGE,
    NO_CHANGE,
    DELETE
  }

  @BeforeEach
  void startCluster() {
    cluster.settings = new ClusterSettings(1, 1, 100_000, true);
    cluster.limitWriteMemory(128 << 10);
    gateway = new SimulatedGateway(cluster, cluster.foundCluster(ADDRESSES, 3).getFirst());
    other = cluster.connect(ADDRESSES);
  }

  @Test
  void writesLargerThanTheTableSucceed() {
    for (float value : new float[] {0, 1, 1}) {
      upsertWithToken(BULK_IDS, value, issueToken());
    }
    for (int count = 0; count < 2; count++) {
      HttpToken token = issueToken();
      cluster.await(() -> gateway.write(BULK_IDS, new float[0], token));
    }

    assertThat(cluster.await(() -> other.get(BULK_IDS[BULK_IDS.length - 1]))).isEmpty();
  }

  @Test
  void overwriteOfAnEarlierWriteSucceeds() {
    upsertPoints(IDS, 0);
    cluster.runSeconds(1);
    HttpToken token = issueToken();
    upsertPoints(BULK_IDS, 0);

    upsertWithToken(IDS, 2, token);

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
    upsertPoints(IDS, 0);
    upsertPoints(BULK_IDS, 0);
    cluster.runSeconds(1);
    HttpToken token = issueToken();
    cluster.runSeconds(1);
    writePoints(IDS, laterKind);
    float[] expected = cluster.await(() -> other.get(IDS[0])).orElse(null);
    writePoints(BULK_IDS, bulkKind);

    assertThatThrownBy(() -> upsertWithToken(IDS, 2, token))
        .hasMessageContaining("more writes than it can track");
    assertThat(cluster.await(() -> other.get(IDS[0])).orElse(null)).isEqualTo(expected);
  }

  private void writePoints(long[] ids, Kind kind) {
    if (kind == Kind.DELETE) {
      cluster.await(() -> other.delete(ids, null));
    } else {
      upsertPoints(ids, kind == Kind.CHANGE ? 1 : 0);
    }
  }

  private HttpToken issueToken() {
    return cluster.await(() -> gateway.issueFreshToken(IDS));
  }

  private void upsertPoints(long[] ids, float value) {
    cluster.await(() -> other.upsert(ids, createVectors(ids, value), null));
  }

  private void upsertWithToken(long[] ids, float value, HttpToken token) {
    cluster.await(() -> gateway.write(ids, createVectors(ids, value), token));
  }

  private static float[] createVectors(long[] ids, float value) {
    float[] vectors = new float[ids.length];
    Arrays.fill(vectors, value);
    return vectors;
  }
}
