package dev.coppice.server.replica;

import java.util.Arrays;
import java.util.stream.LongStream;

/** Operations on the short, immutable id arrays of configurations and placements. */
public final class MemberIds {
  private MemberIds() {}

  public static long[] append(long[] ids, long id) {
    return LongStream.concat(Arrays.stream(ids), LongStream.of(id)).toArray();
  }

  public static long[] remove(long[] ids, long id) {
    return Arrays.stream(ids).filter(other -> other != id).toArray();
  }

  public static boolean contains(long[] ids, long id) {
    return Arrays.stream(ids).anyMatch(other -> other == id);
  }
}
