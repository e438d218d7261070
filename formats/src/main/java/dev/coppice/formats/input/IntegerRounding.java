package dev.coppice.formats.input;

import java.math.BigDecimal;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Refuses an integer component that float32 would change. Fractions are approximate anyway, but
 * such an integer is usually an id or a timestamp, whose last digits matter.
 */
public final class IntegerRounding {
  /** Every integer of a smaller magnitude is a float32 value. */
  private static final float EXACT_LIMIT = 1 << 24;

  private static final Predicate<String> IS_INTEGER =
      Pattern.compile("[-+]?\\d+").asMatchPredicate();

  private IntegerRounding() {}

  /** Returns whether {@link #checkComponent} could throw, so that callers can skip costly work. */
  static boolean needsCheck(float component, ReadOptions options) {
    return Math.abs(component) >= EXACT_LIMIT && !options.roundsIntegers();
  }

  /**
   * Returns {@code component}, which is the nearest float32 to the number or text {@code source}.
   */
  public static float checkComponent(float component, Object source, ReadOptions options) {
    if (needsCheck(component, options)
        && Float.isFinite(component)
        && IS_INTEGER.test(source.toString())
        && new BigDecimal(component).compareTo(new BigDecimal(source.toString())) != 0) {
      throw new IllegalArgumentException(
          "float32 would store the component %s as %s; pass --round-integers to accept that"
              .formatted(source, new BigDecimal(component)));
    }
    return component;
  }
}
