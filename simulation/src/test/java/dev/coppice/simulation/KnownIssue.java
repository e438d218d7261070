package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

/**
 * Marks an assertion that states the right behavior, and fails because of a known issue. Each
 * method fails once the issue is fixed, and also if the assertion fails in another way.
 */
final class KnownIssue {
  private static final String FIXED_MESSAGE = "the known issue no longer shows";

  private KnownIssue() {}

  /** {@code assertion} must be an {@code isTrue} or {@code isFalse}, which has one way to fail. */
  static void expectFailure(Runnable assertion) {
    expectFailure("Expecting value to be ", assertion);
  }

  /** The message of the failure of {@code assertion} must contain {@code symptom}. */
  static void expectFailure(String symptom, Runnable assertion) {
    assertThatThrownBy(assertion::run, FIXED_MESSAGE)
        .isInstanceOf(AssertionError.class)
        .hasMessageContaining(symptom);
  }

  /**
   * {@code value} should be at most {@code limit}, and the issue explains up to {@code knownLimit}.
   */
  static void expectExcess(double value, double limit, double knownLimit) {
    assertThat(value)
        .as("the known issue does not explain this value")
        .isLessThanOrEqualTo(knownLimit);
    assertThat(value).as(FIXED_MESSAGE).isGreaterThan(limit);
  }
}
