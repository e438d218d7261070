package dev.coppice.raft;

import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.Entry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The global history of a simulated group, and the safety invariants over it. */
final class SafetyChecker {
  private record Position(long index, long term) {}

  private record Content(Entry entry, long previousTerm) {}

  private final Map<Long, Long> leaderIdByTerm = new HashMap<>();
  private final Set<Long> wonTerms = new HashSet<>();
  private final Map<Position, Content> contentByPosition = new HashMap<>();
  private final List<Entry> appliedEntries = new ArrayList<>();
  private Configuration committedConfiguration = Configuration.EMPTY;
  private long reportedIndex;

  /** Returns the highest index that any member has applied. */
  long getAppliedIndex() {
    return appliedEntries.size();
  }

  long getReportedIndex() {
    return reportedIndex;
  }

  Configuration getCommittedConfiguration() {
    return committedConfiguration;
  }

  void checkSingleLeader(long term, long leaderId) {
    long firstId = leaderIdByTerm.computeIfAbsent(term, _ -> leaderId);
    require(firstId == leaderId, "term=%d has leaders %d and %d", term, firstId, leaderId);
  }

  /** A member that won a term twice could create two entries with one index and term. */
  void checkFirstWin(long term) {
    require(wonTerms.add(term), "term=%d was won twice", term);
  }

  /** An index and a term determine an entry and its predecessor, hence the whole prefix. */
  void checkLogMatching(AppendRequest request) {
    long previousTerm = request.previousTerm();
    for (Entry entry : request.entries()) {
      Content content = new Content(entry, previousTerm);
      Content first =
          contentByPosition.computeIfAbsent(
              new Position(entry.index(), entry.term()), _ -> content);
      require(first.equals(content), "log mismatch: %s and %s", first, content);
      previousTerm = entry.term();
    }
  }

  void checkApplied(long memberId, Entry entry) {
    if (entry.index() > appliedEntries.size()) {
      appliedEntries.add(entry);
      committedConfiguration =
          Objects.requireNonNullElse(entry.configuration(), committedConfiguration);
    }
    Entry first = appliedEntries.get((int) entry.index() - 1);
    require(first.equals(entry), "memberId=%d applied %s instead of %s", memberId, entry, first);
  }

  void onReported(long index) {
    require(index <= getAppliedIndex(), "reported index=%d is not applied", index);
    reportedIndex = Math.max(reportedIndex, index);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation library is not a dependency.
  static void require(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new AssertionError(String.format(format, arguments));
    }
  }
}
