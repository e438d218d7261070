package dev.coppice.server.cell;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.Row;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.PointChanges.Removal;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The result under test is the point with {@code RESULT_ID}, in a ball of radius 2 around 0. */
final class ChangeChainTest {
  private static final long RESULT_ID = 7;

  private final ChangeChain chain = new ChangeChain();
  private final ChangeChain.Link view = chain.getPosition();

  @ParameterizedTest
  @CsvSource({"0, true", "-2, true", "2.0000002, false"})
  void insertionMattersInTheClosedBall(float component, boolean isOutdated) {
    insertPoint(1, 9);
    insertPoint(2, component);

    assertThat(isOutdated(view, 2)).isEqualTo(isOutdated);
  }

  @ParameterizedTest
  @CsvSource({"7, true", "8, false"})
  void removalMattersForAnIdOfTheResult(long id, boolean isOutdated) {
    chain.addChanges(1, new PointChanges(List.of(), List.of(new Removal(id, 1, 0, null))), 1);

    assertThat(isOutdated(view, 1)).isEqualTo(isOutdated);
  }

  @Test
  void onlyChangesBetweenTheViewAndTheTargetIndexMatter() {
    insertPoint(5, 0);
    ChangeChain.Link laterView = chain.getPosition();
    chain.invalidateViews(6);

    assertThat(isOutdated(view, 4)).isFalse();
    assertThat(isOutdated(view, 5)).isTrue();
    assertThat(isOutdated(laterView, 5)).isFalse();
    assertThat(isOutdated(laterView, 6)).isTrue();
    assertThat(isOutdated(chain.getPosition(), Long.MAX_VALUE)).isFalse();
  }

  @Test
  void viewRetainsABoundedNumberOfChanges() {
    for (int index = 1; index <= 10_000; index++) {
      insertPoint(index, 9);
    }

    assertThat(isOutdated(view, 1000)).isFalse();
    assertThat(isOutdated(view, 10_000)).isTrue();
  }

  private void insertPoint(long index, float component) {
    var insertion = new Insertion(100, 1, 0, new float[] {component}, Row.NO_PAYLOAD);
    chain.addChanges(index, new PointChanges(List.of(insertion), List.of()), 1);
  }

  private static boolean isOutdated(ChangeChain.Link link, long targetIndex) {
    return link.isResultOutdated(targetIndex, new float[] {0}, 4, _ -> true, id -> id == RESULT_ID);
  }
}
