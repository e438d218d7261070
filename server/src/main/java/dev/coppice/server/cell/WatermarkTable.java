package dev.coppice.server.cell;

import dev.coppice.server.message.Watermark;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The newest watermark of each ID shard that a cell has seen. */
final class WatermarkTable {
  private final NavigableMap<Integer, Watermark> watermarks = new TreeMap<>();

  void merge(List<Watermark> newWatermarks) {
    newWatermarks.forEach(
        watermark -> watermarks.merge(watermark.shardIndex(), watermark, Watermark::merge));
  }

  boolean isCompleted(int shardIndex, long version) {
    Watermark watermark = watermarks.get(shardIndex);
    return watermark != null && watermark.isCompleted(version);
  }

  List<Watermark> toList() {
    return List.copyOf(watermarks.values());
  }
}
