package dev.coppice.cli.estimate;

import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** A predicted value, with the lowest and highest plausible ones. */
public record Range(double low, double expected, double high) {
  /** Applies a function that does not decrease. */
  Range map(DoubleUnaryOperator function) {
    return new Range(
        function.applyAsDouble(low),
        function.applyAsDouble(expected),
        function.applyAsDouble(high));
  }

  /** Applies a function that decreases in neither argument. */
  Range combine(Range other, DoubleBinaryOperator function) {
    return new Range(
        function.applyAsDouble(low, other.low),
        function.applyAsDouble(expected, other.expected),
        function.applyAsDouble(high, other.high));
  }

  Range widen(double factor) {
    return new Range(low / factor, expected, high * factor);
  }
}
