package dev.coppice.protocol.rpc;

import dev.coppice.protocol.codec.RecordCodec;
import dev.coppice.protocol.message.AdminMessage.NamedProblem;
import dev.coppice.protocol.message.AdminMessage.StatusReply;
import dev.coppice.protocol.status.ClusterHealth;
import dev.coppice.protocol.status.ClusterHealth.Kind;
import dev.coppice.protocol.status.ClusterHealth.Problem;
import dev.coppice.protocol.status.ClusterStatus;
import dev.coppice.protocol.status.ClusterStatus.NodeStatus;
import java.util.ArrayList;
import java.util.List;

/**
 * Converts between a status and its reply, on any thread. A client of 0.6.0 skips what it does not
 * know in the reply, but nothing within the encoded status, so all that is newer stays outside.
 */
public final class StatusReplies {
  private static final RecordCodec<ClusterStatus> CODEC = RecordCodec.of(ClusterStatus.class);
  private static final Kind FIRST_ADDED_KIND = Kind.SPLIT_HISTORY;
  private static final Kind FIRST_NAMED_KIND = Kind.PURGE_OVERDUE;

  private StatusReplies() {}

  public static StatusReply encode(ClusterStatus status) {
    var knownProblems = new ArrayList<Problem>();
    var addedProblems = new ArrayList<Problem>();
    var namedProblems = new ArrayList<NamedProblem>();
    for (Problem problem : status.health().problems()) {
      if (problem.kind().compareTo(FIRST_ADDED_KIND) < 0) {
        knownProblems.add(problem);
      } else if (problem.kind().compareTo(FIRST_NAMED_KIND) < 0) {
        addedProblems.add(problem);
      } else {
        namedProblems.add(
            new NamedProblem(problem.kind().name(), problem.count(), problem.message()));
      }
    }
    ClusterStatus knownStatus =
        status.withHealth(
            new ClusterHealth(knownProblems, status.health().isComplete()),
            status.nodes().stream().map(NodeStatus::withoutAddedComponents).toList());
    return new StatusReply(
        CODEC.encode(knownStatus.withAddedComponents(List.of(), 0, List.of())),
        addedProblems,
        status.collections(),
        status.collectionCount(),
        status.failures(),
        namedProblems);
  }

  public static ClusterStatus decode(StatusReply reply) {
    ClusterStatus status = CODEC.decode(reply.encodedStatus());
    var problems = new ArrayList<>(status.health().problems());
    problems.addAll(reply.addedProblems());
    for (NamedProblem problem : reply.namedProblems()) {
      for (Kind kind : Kind.values()) {
        if (kind.name().equals(problem.kindName())) {
          problems.add(new Problem(kind, problem.count(), problem.message()));
        }
      }
    }
    return status
        .withHealth(new ClusterHealth(problems, status.health().isComplete()), status.nodes())
        .withAddedComponents(reply.collections(), reply.collectionCount(), reply.failures());
  }
}
