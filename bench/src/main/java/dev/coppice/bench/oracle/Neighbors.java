package dev.coppice.bench.oracle;

import java.util.Optional;
import java.util.stream.IntStream;

/** Checks the points that an answer contains, without asking whether any is missing. */
public final class Neighbors {
  private Neighbors() {}

  /** Describes a defect of the structure, or a neighbor that is not a possible state of its id. */
  public static Optional<String> findDefect(Answer answer, WriteHistory history) {
    return answer
        .findStructuralDefect()
        .or(
            () ->
                IntStream.range(0, answer.ids().length)
                    .filter(index -> !isPossibleState(answer, index, history))
                    .mapToObj(
                        index ->
                            answer.describeNeighbor(index) + " is not a possible state of that id")
                    .findFirst());
  }

  /** Returns whether a neighbor has the id of {@code write} and the distance of its vector. */
  public static boolean containsState(Answer answer, Write write) {
    return IntStream.range(0, Math.min(answer.ids().length, answer.squaredDistances().length))
        .anyMatch(index -> isState(answer, index, write));
  }

  static boolean isPossibleState(Answer answer, int index, WriteHistory history) {
    return history
        .getPossibleStates(answer.ids()[index], answer.startNanos(), answer.endNanos())
        .stream()
        .anyMatch(write -> isState(answer, index, write));
  }

  private static boolean isState(Answer answer, int index, Write write) {
    return write.id() == answer.ids()[index]
        && write.vector() != null
        && BallScanner.computeSquaredDistance(answer.query(), write.vector())
            == answer.squaredDistances()[index];
  }
}
