package dev.coppice.bench.oracle;

import dev.coppice.bench.data.Points;
import dev.coppice.bench.data.Rows;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongPredicate;

/**
 * Decides whether answers are exact under concurrent writes. An answer is right if and only if its
 * ids are distinct and sorted by distance and unsigned id, each neighbor is a possible state of its
 * id, and no absent id has all of its possible states inside the answer's ball.
 *
 * <p>The rule applies to each id separately, so the check has two independent parts: the points
 * that no write touches, and the written ids. Each method maps the index of a wrong answer to a
 * description of one defect.
 */
public final class Oracle {
  private Oracle() {}

  /** Checks answers over data that consists entirely of {@code history}. */
  public static Map<Integer, String> checkAnswers(List<Answer> answers, WriteHistory history) {
    var noPoints = Points.createWithRowIds(new Rows(1, 0, _ -> new float[1]));
    return checkAnswers(answers, history, noPoints);
  }

  /**
   * Checks answers over {@code base}, in which {@code history} replaces the ids that it contains.
   */
  public static Map<Integer, String> checkAnswers(
      List<Answer> answers, WriteHistory history, Points base) {
    Map<Integer, String> defects = checkUnwrittenPoints(answers, base, history::containsId);
    checkWrittenPoints(answers, history).forEach(defects::putIfAbsent);
    return defects;
  }

  /** Checks the structure of each answer, and its treatment of every id that is not written. */
  private static Map<Integer, String> checkUnwrittenPoints(
      List<Answer> answers, Points base, LongPredicate isWritten) {
    Map<Integer, String> defects = findStructuralDefects(answers);
    boolean[][] isConfirmed =
        answers.stream().map(answer -> new boolean[answer.ids().length]).toArray(boolean[][]::new);
    BallScanner.scanRows(
        base.vectors(),
        answers,
        (answerIndex, row, squaredDistance) -> {
          Answer answer = answers.get(answerIndex);
          long id = base.getId(row);
          if (defects.containsKey(answerIndex)) {
            return false;
          }
          if (answer.isInBall(id, squaredDistance) && !isWritten.test(id)) {
            int index = answer.findNeighbor(id, squaredDistance);
            if (index >= 0) {
              isConfirmed[answerIndex][index] = true;
            } else {
              defects.putIfAbsent(
                  answerIndex, Answer.describePoint(id, squaredDistance) + " is missing");
            }
          }
          return true;
        });
    for (int answerIndex = 0; answerIndex < answers.size(); answerIndex++) {
      Answer answer = answers.get(answerIndex);
      for (int index = 0; index < answer.ids().length; index++) {
        if (!isConfirmed[answerIndex][index] && !isWritten.test(answer.ids()[index])) {
          defects.putIfAbsent(
              answerIndex, answer.describeNeighbor(index) + " is not a point of the data");
        }
      }
    }
    return defects;
  }

  /** Checks the structure of each answer, and its treatment of every id in {@code history}. */
  public static Map<Integer, String> checkWrittenPoints(
      List<Answer> answers, WriteHistory history) {
    Map<Integer, String> defects = findStructuralDefects(answers);
    for (int answerIndex = 0; answerIndex < answers.size(); answerIndex++) {
      Answer answer = answers.get(answerIndex);
      for (int index = 0;
          !defects.containsKey(answerIndex) && index < answer.ids().length;
          index++) {
        if (history.containsId(answer.ids()[index])
            && !Neighbors.isPossibleState(answer, index, history)) {
          defects.put(
              answerIndex, answer.describeNeighbor(index) + " is not a possible state of that id");
        }
      }
    }
    List<Write> upserts = history.getUpserts();
    int dimension = answers.isEmpty() ? 0 : answers.getFirst().query().length;
    BallScanner.scanRows(
        new Rows(
            dimension,
            upserts.size(),
            row -> Objects.requireNonNull(upserts.get((int) row).vector())),
        answers,
        (answerIndex, row, squaredDistance) -> {
          Answer answer = answers.get(answerIndex);
          long id = upserts.get((int) row).id();
          if (defects.containsKey(answerIndex)) {
            return false;
          }
          if (isRequired(answer, id, history)
              && Arrays.stream(answer.ids()).noneMatch(returned -> returned == id)) {
            defects.putIfAbsent(
                answerIndex,
                "id=%s is missing; each of its possible states is in the ball"
                    .formatted(Long.toUnsignedString(id)));
          }
          return true;
        });
    return defects;
  }

  private static Map<Integer, String> findStructuralDefects(List<Answer> answers) {
    Map<Integer, String> defects = new ConcurrentSkipListMap<>();
    for (int index = 0; index < answers.size(); index++) {
      int answerIndex = index;
      answers
          .get(index)
          .findStructuralDefect()
          .ifPresent(defect -> defects.put(answerIndex, defect));
    }
    return defects;
  }

  private static boolean isRequired(Answer answer, long id, WriteHistory history) {
    return history.getPossibleStates(id, answer.startNanos(), answer.endNanos()).stream()
        .map(Write::vector)
        .allMatch(
            vector ->
                vector != null
                    && answer.isInBall(
                        id, BallScanner.computeSquaredDistance(answer.query(), vector)));
  }
}
