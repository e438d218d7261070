package dev.coppice.bench.load;

import dev.coppice.bench.load.BenchOptions.Generator;
import dev.coppice.bench.workload.Workload;
import dev.coppice.bench.workload.WorkloadPoints;
import dev.coppice.client.PointBatch;
import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.CancellationException;
import java.util.function.Consumer;

/**
 * Keeps a load from changing a cluster that has other points than those of its workload. Points are
 * recognized by id and vector, so a repeated load, and generators that load at once, pass.
 *
 * <p>A generator reads all of each ID shard that it writes to. Of the other shards, which other
 * generators check, it reads only a sample, so that the total work does not grow with their number.
 */
public final class ForeignPointCheck {
  private static final int MAX_SAMPLED_POINT_COUNT = 100_000;

  /** Passes every point of one ID shard to {@code consumer}, at least once. */
  @FunctionalInterface
  public interface ShardReader {
    void readShard(int shardIndex, Consumer<PointBatch> consumer) throws IOException;
  }

  private final WorkloadPoints ownPoints;
  private final int dimension;
  private final ShardReader reader;
  private long sampledPointCount;

  public ForeignPointCheck(Workload workload, ShardReader reader) {
    ownPoints = new WorkloadPoints(workload);
    dimension = workload.getDimension();
    this.reader = reader;
  }

  /** Throws {@link IllegalArgumentException} at the first point that the workload lacks. */
  public void checkShards(int shardCount, Generator generator) throws IOException {
    // Shards and generators both take equal ranges of one hash.
    int firstShard = (int) ((long) generator.index() * shardCount / generator.count());
    int endShard = (int) Math.ceilDiv((generator.index() + 1L) * shardCount, generator.count());
    for (int shard = firstShard; shard < endShard; shard++) {
      reader.readShard(shard, this::checkBatch);
    }
    try {
      for (int shard = endShard; shard < firstShard + shardCount; shard++) {
        reader.readShard(shard % shardCount, this::checkSample);
      }
    } catch (CancellationException _) {
      // The sample is complete.
    }
  }

  private void checkSample(PointBatch batch) {
    checkBatch(batch);
    sampledPointCount += batch.ids().length;
    if (sampledPointCount >= MAX_SAMPLED_POINT_COUNT) {
      throw new CancellationException();
    }
  }

  private void checkBatch(PointBatch batch) {
    for (int row = 0; row < batch.ids().length; row++) {
      float[] vector = Arrays.copyOfRange(batch.vectors(), row * dimension, (row + 1) * dimension);
      if (!ownPoints.containsPoint(batch.ids()[row], vector)) {
        throw new IllegalArgumentException(
            ("the cluster holds other points than those of this workload, such as id=%s; use an"
                 + " empty cluster, or pass --overwrite to replace and delete points in this one")
                .formatted(Long.toUnsignedString(batch.ids()[row])));
      }
    }
  }
}
