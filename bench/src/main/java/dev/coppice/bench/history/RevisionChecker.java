package dev.coppice.bench.history;

import dev.coppice.bench.history.HistoryEvent.PayloadRead;
import dev.coppice.bench.history.HistoryEvent.PayloadUpdate;
import dev.coppice.bench.oracle.Write;
import dev.coppice.bench.oracle.WriteHistory;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the payloads that one history has read. The revision of an id's {@linkplain
 * CheckedPayloads payload} is a register, which upserts, updates and deletes write. It obeys the
 * rules of a vector, and so is modeled as a vector with one component.
 */
final class RevisionChecker {
  private final WriteHistory revisions;
  private final Consumer<Violation> onViolation;

  RevisionChecker(List<Write> revisionWrites, Consumer<Violation> onViolation) {
    revisions = new WriteHistory(revisionWrites);
    this.onViolation = onViolation;
  }

  void checkRead(PayloadRead read) {
    for (int row = 0; row < read.ids().length; row++) {
      if (read.revisions()[row] == CheckedPayloads.MISMATCH) {
        reportViolation(
            read, read.ids()[row], "has lost its payload, or has that of another vector");
      } else {
        checkState(read, read.ids()[row], new float[] {read.revisions()[row]});
      }
    }
  }

  /** An update that finds its id missing is a read. */
  void checkUpdate(PayloadUpdate update) {
    if (update.isMissing()) {
      checkState(update, update.id(), null);
    }
  }

  private void checkState(HistoryEvent read, long id, float @Nullable [] revision) {
    if (!revisions.isPossibleState(id, revision, read.startNanos(), read.endNanos())) {
      List<String> states =
          revisions.getPossibleStates(id, read.startNanos(), read.endNanos()).stream()
              .map(write -> formatState(write.vector()))
              .toList();
      reportViolation(
          read,
          id,
          "is %s, but its possible states are %s".formatted(formatState(revision), states));
    }
  }

  private static String formatState(float @Nullable [] revision) {
    return revision == null ? "absent" : "at payload revision " + (int) revision[0];
  }

  private void reportViolation(HistoryEvent read, long id, String description) {
    onViolation.accept(
        Violation.create(
            Promise.LAST_WRITE_WINS,
            read,
            "id=%s %s".formatted(Long.toUnsignedString(id), description)));
  }
}
