package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

/** Marks an assertion that fails because of one of the README's known issues. */
final class KnownIssue {
  private KnownIssue() {}

  /** Fails once {@code assertion}, which states the right behavior, passes. */
  static void expectFailure(Runnable assertion) {
    assertThatThrownBy(assertion::run, "the known issue no longer shows")
        .isInstanceOf(AssertionError.class);
  }
}
