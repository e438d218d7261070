package dev.coppice.server.replica;

import java.util.Arrays;
import java.util.stream.LongStream;

/** Operations on the short, immutable id arrays of configurations and placements. */
final class MemberIds {
  private MemberIds() {}

  static long[] append(long[] ids, long id) {
    return LongStream.concat(Arrays.stream(ids), LongStream.of(id)).toArray();
  }

  static long[] remove(long[] ids, long id) {
    return Arrays.stream(ids).filter(other -> other != id).toArray();
  }

  static boolean contains(long[] ids, long id) {
    return Arrays.stream(ids).anyMatch(other -> other == id);
  }
}
