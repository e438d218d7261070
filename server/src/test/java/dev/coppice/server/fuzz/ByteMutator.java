package dev.coppice.server.fuzz;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Damages byte strings as disks and networks do, and with values that are extreme as lengths. */
public final class ByteMutator {
  /** The seeds of each fuzz test. Raise it for a longer run. */
  public static final int SEED_COUNT = Integer.getInteger("fuzz.seedCount", 2000);

  private static final byte[][] EXTREME_VALUES = {
    {0, 0, 0, 0},
    {-1, -1, -1, -1},
    {-1, -1, -1, 127},
    {0, 0, 0, -128},
    {0, 0, 0, 1},
    {-1, -1, -1, -1, 7},
    {-1, -1, -1, -1, -1, -1, -1, -1, -1, 1}
  };

  private ByteMutator() {}

  /** Returns a copy of {@code original} with one to three mutations, which may change nothing. */
  public static byte[] mutateBytes(byte[] original, RandomGenerator random) {
    byte[] bytes = original.clone();
    for (int count = random.nextInt(1, 4); count > 0 && bytes.length > 0; count--) {
      // Headers decide how the rest is parsed, so they get a larger share.
      int offset =
          random.nextInt(random.nextInt(4) == 0 ? Math.min(64, bytes.length) : bytes.length);
      int length = Math.min(bytes.length - offset, 1 + random.nextInt(1 << random.nextInt(10)));
      switch (random.nextInt(7)) {
        case 0 -> bytes[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
        case 1 -> Arrays.fill(bytes, offset, offset + length, (byte) 0);
        case 2 -> {
          var noise = new byte[length];
          random.nextBytes(noise);
          System.arraycopy(noise, 0, bytes, offset, length);
        }
        case 3 ->
            System.arraycopy(
                bytes, random.nextInt(bytes.length - length + 1), bytes, offset, length);
        case 4 ->
            bytes = Arrays.copyOf(bytes, random.nextBoolean() ? offset : bytes.length + length);
        default -> {
          byte[] value = EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)];
          int start = random.nextBoolean() ? offset : offset & -Integer.BYTES;
          System.arraycopy(value, 0, bytes, start, Math.min(value.length, bytes.length - start));
        }
      }
    }
    return bytes;
  }
}
