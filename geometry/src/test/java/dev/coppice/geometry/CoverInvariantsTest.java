package dev.coppice.geometry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CoverInvariantsTest {
  /** The balls have the ids 1 and 2, and the remainder has the id 3. */
  private static final TreeNode ROOT =
      new TreeNode(0, 1, 1, new Division.Balls(new float[] {0, 20}, new double[] {8, 8}, true), 1);

  @ParameterizedTest
  @CsvSource({"1, 8, 4", "3, 2.1, 16"})
  void acceptsNestedAndSeparatedBalls(long id, float center, double radius) {
    assertThat(CoverInvariants.checkNodes(List.of(ROOT, createNode(id, center, radius))))
        .isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, 8, the level of the parent",
    "1, 0, 3, no level",
    "1, 8.1, 4, a center outside the parent",
    "3, 2, 16, near an earlier sibling"
  })
  void rejectsViolation(long id, float center, double radius, String description) {
    assertThatIllegalStateException()
        .as(description)
        .isThrownBy(
            () -> CoverInvariants.checkNodes(List.of(ROOT, createNode(id, center, radius))));
  }

  @Test
  void rejectsNearSiblingsOfOneNode() {
    Division balls = new Division.Balls(new float[] {0, 1}, new double[] {8, 4}, true);
    assertThatIllegalStateException()
        .isThrownBy(() -> CoverInvariants.checkNodes(List.of(new TreeNode(0, 1, 1, balls, 1))))
        .withMessageContaining("not separated");
  }

  private static TreeNode createNode(long id, float center, double radius) {
    return new TreeNode(
        id, 1, 1, new Division.Balls(new float[] {center}, new double[] {radius}, true), 4);
  }
}
