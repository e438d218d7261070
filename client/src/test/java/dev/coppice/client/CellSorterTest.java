package dev.coppice.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.CollectionSpec;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.floats.FloatList;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class CellSorterTest {
  private static final int CELL_COUNT = 10;

  @TempDir Path directory;

  @Test
  void emitsTheRowsOfEachCellConsecutively() throws IOException {
    List<Float> cellIndexes = new ArrayList<>();
    try (var sorter = new CellSorter(CollectionSpec.createDefault(2, 1), directory)) {
      for (int id = 0; id < 1000; id++) {
        sorter.add(new PointBatch(new long[] {id}, new float[] {id % CELL_COUNT, id}));
      }
      sorter.emitRows(
          createTreeNodes(),
          batch -> {
            long[] ids = batch.ids();
            float[] vectors = batch.vectors();
            for (int row = 0; row < ids.length; row++) {
              assertThat(vectors[2 * row + 1]).isEqualTo((float) ids[row]);
              cellIndexes.add(vectors[2 * row]);
            }
          });
    }
    assertThat(cellIndexes).hasSize(1000);
    assertThat(
            IntStream.range(1, 1000)
                .filter(row -> !cellIndexes.get(row).equals(cellIndexes.get(row - 1))))
        .hasSize(CELL_COUNT - 1);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void emitsEachRowOnceAndKeepsTheOrderOfAnIdThatChangesCells() throws IOException {
    Map<Long, List<Float>> expected = new HashMap<>();
    Map<Long, List<Float>> actual = new HashMap<>();
    var random = new Random(1);
    try (var sorter = new CellSorter(CollectionSpec.createDefault(2, 1), directory)) {
      // The rows fill more than one chunk.
      for (int index = 0; index < 70_000; index++) {
        long[] ids = random.longs(2, -20_000, 20_000).toArray();
        float[] vectors = {random.nextInt(CELL_COUNT), index, random.nextInt(CELL_COUNT), -index};
        sorter.add(new PointBatch(ids, vectors));
        collectRows(expected).accept(new PointBatch(ids, vectors));
      }
      sorter.emitRows(createTreeNodes(), collectRows(actual));
    }
    assertThat(actual).isEqualTo(expected);
  }

  @Test
  void storesAnAddOfManyChunks() throws IOException {
    long[] ids = LongStream.range(0, 1_000_003).toArray();
    var vectors = new float[2 * ids.length];
    for (int row = 0; row < ids.length; row++) {
      vectors[2 * row + 1] = row;
    }
    var emittedVectors = new FloatArrayList();
    try (var sorter = new CellSorter(CollectionSpec.createDefault(2, 1), directory)) {
      sorter.add(new PointBatch(ids, vectors));
      sorter.emitRows(
          createTreeNodes(), batch -> emittedVectors.addAll(FloatList.of(batch.vectors())));
    }
    assertThat(emittedVectors.toFloatArray()).isEqualTo(vectors);
  }

  /** A copy of all vectors would exceed the maximum buffer size from 2 GiB on. */
  @Test
  void addDoesNotCopyAllVectorsAtOnce() throws IOException {
    var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    var vectors = new float[4096 * 1024];
    try (var sorter = new CellSorter(CollectionSpec.createDefault(1024, 1), directory)) {
      long initialBytes = threads.getCurrentThreadAllocatedBytes();
      sorter.add(new PointBatch(new long[4096], vectors));
      assertThat(threads.getCurrentThreadAllocatedBytes() - initialBytes).isLessThan(4 << 20);
    }
  }

  @Test
  void emitsNothingForAnEmptyRun() throws IOException {
    Map<Long, List<Float>> actual = new HashMap<>();
    try (var sorter = new CellSorter(CollectionSpec.createDefault(2, 1), directory)) {
      sorter.emitRows(createTreeNodes(), collectRows(actual));
    }
    assertThat(actual).isEmpty();
  }

  private static Consumer<PointBatch> collectRows(Map<Long, List<Float>> componentsById) {
    return batch -> {
      long[] ids = batch.ids();
      float[] vectors = batch.vectors();
      for (int row = 0; row < ids.length; row++) {
        componentsById
            .computeIfAbsent(ids[row], _ -> new ArrayList<>())
            .addAll(List.of(vectors[2 * row], vectors[2 * row + 1]));
      }
    };
  }

  /** Returns a tree in which a vector's first component is the index of its cell. */
  private static List<TreeNode> createTreeNodes() {
    float[] centers = new float[2 * CELL_COUNT];
    List<TreeNode> nodes = new ArrayList<>();
    for (int index = 0; index < CELL_COUNT; index++) {
      centers[2 * index] = index;
      nodes.add(TreeNode.createLeaf(index + 1, index + 1));
    }
    var division = new Division.NearestCenter(centers, CELL_COUNT);
    nodes.addFirst(new TreeNode(TreeNode.ROOT_ID, 1, TreeNode.NO_OWNER, division, 1));
    return nodes;
  }
}
