package dev.coppice.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.coppice.cli.cluster.LocalClusterOptions;
import dev.coppice.cli.cluster.Ports;
import dev.coppice.cli.cluster.TemporaryCluster;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.message.ErrorCode;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Fails the uploads of an importer whose cluster has enough cells that it sorts its rows. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BulkImporterIT {
  private static final int DIMENSION = 2048;
  private static final int ROW_COUNT = 1500;
  private static final long[] IDS = LongStream.range(0, ROW_COUNT).toArray();
  private static final float[] VECTORS = new float[ROW_COUNT * DIMENSION];

  private static TemporaryCluster cluster;
  private static CoppiceClient client;

  @BeforeAll
  static void startCluster() throws Exception {
    var settings = new ClusterSettings(DIMENSION, 2, 150, true);
    cluster =
        new TemporaryCluster(LocalClusterOptions.create(1, Ports.findFreeBasePort(1), settings));
    cluster.getCluster().start();
    client = CoppiceClient.connect(cluster.getCluster().createClientOptions());
    var random = new SplittableRandom(1);
    for (int index = 0; index < VECTORS.length; index++) {
      VECTORS[index] = random.nextFloat();
    }
    new BulkImporter(client, _ -> {}).partition(VECTORS, ROW_COUNT);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    try (TemporaryCluster _ = cluster) {
      client.close();
    }
  }

  @Test
  void failureListsEveryMissingIdAndEndsTheImport() {
    var acknowledgedIds = new LongOpenHashSet();
    BulkImporter importer =
        createImporter(
            (batch, sequence) -> {
              if (sequence == 3) {
                return refuseBatch(batch);
              }
              acknowledgedIds.addAll(LongList.of(batch.ids()));
              return CompletableFuture.completedFuture(null);
            });
    WriteException failure = importUntilFailure(importer);
    assertThat(acknowledgedIds.size()).isBetween(1, ROW_COUNT / 2);
    assertThat(failure.getRefusedIds()).isEmpty();
    acknowledgedIds.addAll(LongList.of(failure.getUnknownIds()));
    assertThat(acknowledgedIds.toLongArray()).containsExactlyInAnyOrder(IDS);
    assertThatIllegalStateException().isThrownBy(importer::finish);
    assertThatIllegalStateException().isThrownBy(() -> importer.add(IDS, VECTORS));
  }

  @Test
  void idsAreRefusedIfEveryAttemptWasRefused() {
    WriteException failure = importUntilFailure(createImporter((batch, _) -> refuseBatch(batch)));
    assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(failure.getRefusedIds()).containsExactlyInAnyOrder(IDS);
  }

  @Test
  void refusedRetryDoesNotHideAnUnknownOutcome() {
    var sequences = new LongOpenHashSet();
    WriteException failure =
        importUntilFailure(
            createImporter(
                (batch, sequence) ->
                    sequences.add(sequence)
                        ? CompletableFuture.failedFuture(
                            new WriteException(
                                ErrorCode.OUTCOME_UNKNOWN, "no reply", new long[0], batch.ids()))
                        : refuseBatch(batch)));
    assertThat(failure.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(failure.getRefusedIds()).isEmpty();
  }

  @Test
  void failureWaitsForTheOtherUploads() {
    var firstUpload = new CompletableFuture<@Nullable Void>();
    List<CompletableFuture<@Nullable Void>> slowUploads = new ArrayList<>();
    BulkImporter importer =
        createImporter(
            (batch, sequence) -> {
              if (sequence == 1) {
                // The refusal arrives after the other shard's batch has started.
                return firstUpload.thenCompose(_ -> refuseBatch(batch));
              }
              slowUploads.add(
                  new CompletableFuture<@Nullable Void>()
                      .completeOnTimeout(null, 1000, MILLISECONDS));
              firstUpload.complete(null);
              return slowUploads.getLast();
            });
    // These rows make one batch for each of the two shards.
    importer.add(Arrays.copyOf(IDS, 20), Arrays.copyOf(VECTORS, 20 * DIMENSION));
    WriteException failure = catchThrowableOfType(WriteException.class, importer::finish);
    assertThat(slowUploads).hasSize(1).allMatch(CompletableFuture::isDone);
    assertThat(failure.getRefusedIds()).isEmpty();
  }

  @Test
  void interruptEndsTheImport() {
    var importer = new BulkImporter(client, _ -> {});
    importer.add(IDS, VECTORS);
    Thread.currentThread().interrupt();
    try {
      assertThatThrownBy(importer::finish).isInstanceOf(UncheckedIOException.class);
    } finally {
      Thread.interrupted();
    }
    assertThatIllegalStateException().isThrownBy(importer::finish);
  }

  @Test
  void blockingMethodsThrowOnTheIoThread() {
    var importer = new BulkImporter(client, _ -> {});
    for (Runnable call :
        List.<Runnable>of(
            () -> importer.add(IDS, VECTORS),
            importer::finish,
            () -> importer.partition(VECTORS, ROW_COUNT),
            () -> importer.getSampleSize(ROW_COUNT))) {
      assertThat(
              client.<@Nullable Void>submitAdmin(
                  _ -> {
                    call.run();
                    return CompletableFuture.completedFuture(null);
                  }))
          .failsWithin(10_000, MILLISECONDS)
          .withThrowableThat()
          .withMessageContaining("I/O thread");
    }
  }

  private static BulkImporter createImporter(UploadWindow.Uploader uploader) {
    return new BulkImporter(client, _ -> {}, uploader, _ -> {});
  }

  private static WriteException importUntilFailure(BulkImporter importer) {
    return catchThrowableOfType(
        WriteException.class,
        () -> {
          importer.add(IDS, VECTORS);
          importer.finish();
        });
  }

  private static CompletableFuture<@Nullable Void> refuseBatch(PointBatch batch) {
    return CompletableFuture.failedFuture(
        new WriteException(ErrorCode.UNAVAILABLE, "no majority", batch.ids(), new long[0]));
  }
}
