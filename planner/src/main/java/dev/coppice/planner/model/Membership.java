package dev.coppice.planner.model;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** An immutable set of voters and learners. */
public record Membership(List<ReplicaModel> voters, List<ReplicaModel> learners) {
  static final Membership EMPTY = new Membership(List.of(), List.of());

  public Membership {
    voters = List.copyOf(voters);
    learners = List.copyOf(learners);
  }

  public static List<ReplicaModel> removeReplica(
      List<ReplicaModel> replicas, ReplicaModel removed) {
    return replicas.stream().filter(replica -> !replica.equals(removed)).toList();
  }

  public static long[] getNodeIds(List<ReplicaModel> replicas) {
    return replicas.stream().mapToLong(replica -> replica.node.id).toArray();
  }

  public static boolean includesNode(List<ReplicaModel> replicas, NodeModel node) {
    for (int index = 0; index < replicas.size(); index++) {
      if (replicas.get(index).node.id == node.id) {
        return true;
      }
    }
    return false;
  }

  public int getSize() {
    return voters.size() + learners.size();
  }

  /** Returns the member at {@code index}, counting the voters first. */
  public ReplicaModel getMember(int index) {
    return index < voters.size() ? voters.get(index) : learners.get(index - voters.size());
  }

  public Stream<ReplicaModel> streamMembers() {
    return Stream.concat(voters.stream(), learners.stream());
  }

  public boolean includes(NodeModel node) {
    return includesNode(voters, node) || includesNode(learners, node);
  }

  public boolean hasSameMembers(Membership other) {
    return voters.size() == other.voters.size()
        && learners.size() == other.learners.size()
        && voters.containsAll(other.voters)
        && learners.containsAll(other.learners);
  }

  public double sumVoterCores() {
    return voters.stream().mapToDouble(voter -> voter.node.getCores()).sum();
  }

  /** Demoted voters do not count. */
  public boolean hasLiveMajority() {
    return hasMajority(node -> node.isLive);
  }

  public boolean hasWritableMajority() {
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
  public Membership addVoter(ReplicaModel voter) {
    return new Membership(
        Stream.concat(voters.stream(), Stream.of(voter)).toList(), removeReplica(learners, voter));
  }

  public Membership remove(ReplicaModel member) {
    return new Membership(removeReplica(voters, member), removeReplica(learners, member));
  }
}
