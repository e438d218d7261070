package dev.coppice.server.runtime;

import dev.coppice.protocol.message.PipelinePosition;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The connections of the last admissions that this node proposed. An admission that is missing here
 * counts as another caller's, which only makes more fences stale.
 */
public final class PipelinedWrites {
  /**
   * An admission's position, and a bound on the earlier writes of its ids other than its
   * predecessors on that connection.
   *
   * @param priorStartNanos those writes had started by this time
   * @param priorLogIndex those writes are in no later entry
   */
  public record Admission(PipelinePosition position, long priorStartNanos, long priorLogIndex) {}

  /** A map entry with its key, admission and position. */
  private static final int ADMISSION_BYTES = 160;

  private final LinkedHashMap<WriteTable.Entry, Admission> admissionsByEntry =
      new LinkedHashMap<>();
  private final long maxAdmissionCount;

  PipelinedWrites(long maxBytes) {
    maxAdmissionCount = maxBytes / ADMISSION_BYTES;
  }

  public void addAdmission(WriteTable.Entry entry, Admission admission) {
    admissionsByEntry.put(entry, admission);
    if (admissionsByEntry.size() > maxAdmissionCount) {
      admissionsByEntry.pollFirstEntry();
    }
  }

  /** Returns the admission of {@code entry} if it precedes {@code position} on its connection. */
  public @Nullable Admission findPredecessor(WriteTable.Entry entry, PipelinePosition position) {
    Admission admission = position.connectionId() == 0 ? null : admissionsByEntry.get(entry);
    return admission != null && position.isAfter(admission.position()) ? admission : null;
  }
}
