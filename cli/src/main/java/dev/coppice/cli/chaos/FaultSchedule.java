package dev.coppice.cli.chaos;

import dev.coppice.cli.chaos.FaultKind.Scope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Draws rounds of faults. Every kind leads a round once before any does again. Most rounds impair
 * one node, so that no request may fail; the others impair enough to stop some groups.
 */
final class FaultSchedule {
  private static final int MIN_DURATION_MILLIS = 200;
  private static final int MAX_DURATION_MILLIS = 7000;

  /** The time after which a node finds itself slow. */
  private static final Duration DETECTION_TIME = Duration.ofSeconds(4);

  /** A fault that lasts for {@code duration} before the next step of its round. */
  record Step(FaultKind kind, List<Integer> nodes, Duration duration) {}

  private final List<FaultKind> kinds;
  private final int nodeCount;
  private final RandomGenerator random;
  private final List<FaultKind> remainingKinds = new ArrayList<>();

  FaultSchedule(List<FaultKind> kinds, int nodeCount, RandomGenerator random) {
    this.kinds = kinds;
    this.nodeCount = nodeCount;
    this.random = random;
  }

  /** Returns faults on distinct nodes that start one after the other. */
  List<Step> drawRound() {
    if (remainingKinds.isEmpty()) {
      remainingKinds.addAll(kinds);
      Collections.shuffle(remainingKinds, random);
    }
    FaultKind kind = remainingKinds.removeLast();
    var nodes = new ArrayList<>(IntStream.range(0, nodeCount).boxed().toList());
    Collections.shuffle(nodes, random);
    int impairedCount =
        switch (kind) {
          case KILL_ALL -> nodeCount;
          case PARTITION -> Math.max(1, nodeCount / 2);
          default -> 1;
        };
    boolean isGradual = kind == FaultKind.SLOW || kind == FaultKind.PACKET_LOSS;
    var steps = new ArrayList<Step>();
    steps.add(
        new Step(
            kind,
            nodes.subList(0, impairedCount),
            drawDuration().plus(isGradual ? DETECTION_TIME : Duration.ZERO)));
    List<FaultKind> extraKinds =
        kinds.stream().filter(other -> other.getScope() == Scope.NODE).toList();
    int extraThirds =
        switch (kind.getScope()) {
          case CLUSTER -> 0;
          case NODE -> 1;
          case MACHINE, DATA -> 2;
        };
    if (!extraKinds.isEmpty() && random.nextInt(3) < extraThirds) {
      for (int node : nodes.subList(1, random.nextInt(2, 4))) {
        FaultKind extraKind = extraKinds.get(random.nextInt(extraKinds.size()));
        steps.add(new Step(extraKind, List.of(node), drawDuration()));
      }
    }
    if (kind.getScope() == Scope.DATA) {
      Collections.shuffle(steps, random);
    }
    return steps;
  }

  private Duration drawDuration() {
    return Duration.ofMillis(random.nextInt(MIN_DURATION_MILLIS, MAX_DURATION_MILLIS));
  }
}
