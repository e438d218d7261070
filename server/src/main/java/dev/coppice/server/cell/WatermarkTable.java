package dev.coppice.server.cell;

import dev.coppice.server.message.Watermark;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.List;

/** The newest watermark of each ID shard that a cell has seen. */
final class WatermarkTable {
  private final Int2ObjectMap<Watermark> watermarks = new Int2ObjectOpenHashMap<>();

  void merge(List<Watermark> newWatermarks) {
    for (Watermark watermark : newWatermarks) {
      Watermark known = watermarks.get(watermark.shardIndex());
      watermarks.put(watermark.shardIndex(), known == null ? watermark : known.merge(watermark));
    }
  }

  boolean isCompleted(int shardIndex, long version) {
    Watermark watermark = watermarks.get(shardIndex);
    return watermark != null && watermark.isCompleted(version);
  }

  List<Watermark> toList() {
    return watermarks.values().stream()
        .sorted(Comparator.comparingInt(Watermark::shardIndex))
        .toList();
  }
}
