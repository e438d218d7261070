package dev.coppice.protocol.status;

import java.util.Comparator;
import java.util.List;

/**
 * What is wrong with a cluster. Every interface for operators shows this one model.
 *
 * @param problems at most one of each kind, in the order of the kinds
 * @param isComplete if false, it is unknown whether the cluster has further problems
 */
public record ClusterHealth(List<Problem> problems, boolean isComplete) {
  /** The levels, in ascending severity. */
  public enum Level {
    HEALTHY,
    DEGRADED,
    UNAVAILABLE
  }

  /** The kinds of problem, which {@code docs/runbook.md} describes. */
  public enum Kind {
    DIRECTORY_UNAVAILABLE(Level.UNAVAILABLE),
    GROUPS_UNAVAILABLE(Level.UNAVAILABLE),
    NODES_DOWN(Level.DEGRADED),
    GROUPS_UNDER_REPLICATED(Level.DEGRADED),
    GROUPS_UNKNOWN(Level.DEGRADED),
    OVERLOADED(Level.DEGRADED),
    REQUESTS_FAILING(Level.DEGRADED),
    DISK_LOW(Level.DEGRADED),
    CERTIFICATE_EXPIRING(Level.DEGRADED),
    SHARDS_READ_ONLY(Level.DEGRADED),
    DIVERGED_DATA(Level.DEGRADED),
    SPLIT_HISTORY(Level.DEGRADED),
    NODES_SLOW(Level.DEGRADED),
    PURGE_OVERDUE(Level.DEGRADED);

    private final Level level;

    Kind(Level level) {
      this.level = level;
    }

    public Level getLevel() {
      return level;
    }
  }

  /** {@code count} is the number of affected groups or nodes, or of requests per second. */
  public record Problem(Kind kind, long count, String message) {}

  public Level getLevel() {
    return problems.stream()
        .map(problem -> problem.kind().getLevel())
        .max(Comparator.naturalOrder())
        .orElse(Level.HEALTHY);
  }

  public boolean hasProblem(Kind kind) {
    return problems.stream().anyMatch(problem -> problem.kind() == kind);
  }
}
