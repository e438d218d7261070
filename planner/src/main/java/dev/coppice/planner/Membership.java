package dev.coppice.planner;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An immutable set of voters and learners. */
record Membership(List<ReplicaModel> voters, List<ReplicaModel> learners) {
  static final Membership EMPTY = new Membership(List.of(), List.of());

  Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  static List<ReplicaModel> removeReplica(List<ReplicaModel> replicas, ReplicaModel removed) {
    return replicas.stream().filter(replica -> !replica.equals(removed)).toList();
  }

  static long[] getNodeIds(List<ReplicaModel> replicas) {
    return replicas.stream().mapToLong(replica -> replica.node.id).toArray();
  }

  static boolean includesNode(List<ReplicaModel> replicas, NodeModel node) {
    for (int index = 0; index < replicas.size(); index++) {
      if (replicas.get(index).node.id == node.id) {
        return true;
      }
    }
    return false;
  }

  int getSize() {
    return voters.size() + learners.size();
  }

  /** Returns the member at {@code index}, counting the voters first. */
  ReplicaModel getMember(int index) {
    return index < voters.size() ? voters.get(index) : learners.get(index - voters.size());
  }

  Stream<ReplicaModel> streamMembers() {
    return Stream.concat(voters.stream(), learners.stream());
  }

  boolean includes(NodeModel node) {
    return includesNode(voters, node) || includesNode(learners, node);
  }

  boolean hasSameMembers(Membership other) {
    return voters.size() == other.voters.size()
        && learners.size() == other.learners.size()
        && voters.containsAll(other.voters)
        && learners.containsAll(other.learners);
  }

  double sumVoterCores() {
    return voters.stream().mapToDouble(voter -> voter.node.getCores()).sum();
  }

  /** Demoted voters do not count. */
  boolean hasLiveMajority() {
    return hasMajority(node -> node.isLive);
  }

  boolean hasWritableMajority() {
    return hasMajority(NodeModel::isWritable);
  }

  private boolean hasMajority(Predicate<NodeModel> isCounted) {
    int surplusCount = 0;
    for (int index = 0; index < voters.size(); index++) {
      ReplicaModel voter = voters.get(index);
      surplusCount += voter.isDemoted ? 0 : isCounted.test(voter.node) ? 1 : -1;
    }
    return surplusCount > 0;
  }

  /** Adds a voter, which stops being a learner if it was one. */
  Membership addVoter(ReplicaModel voter) {
    return new Membership(
        Stream.concat(voters.stream(), Stream.of(voter)).toList(), removeReplica(learners, voter));
  }

  Membership remove(ReplicaModel member) {
    return new Membership(removeReplica(voters, member), removeReplica(learners, member));
  }
}
