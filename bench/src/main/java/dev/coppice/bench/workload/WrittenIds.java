package dev.coppice.bench.workload;

import dev.coppice.bench.workload.Writes.Mutation;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.stream.LongStream;

/** The ids that a workload writes, with their states in the base. Immutable. */
public final class WrittenIds {
  private static final long ABSENT = -1;

  private final Workload workload;
  private final Long2LongMap baseRows = new Long2LongOpenHashMap();

  public WrittenIds(Workload workload) {
    this.workload = workload;
    for (Phase phase : workload.phases()) {
      for (long row = 0; row < phase.writes().count(); row++) {
        baseRows.put(phase.writes().getMutation(row).id(), ABSENT);
      }
    }
    for (long row = 0; !baseRows.isEmpty() && row < workload.base().getCount(); row++) {
      baseRows.replace(workload.base().getId(row), row);
    }
  }

  public boolean containsId(long id) {
    return baseRows.containsKey(id);
  }

  public LongStream streamIds() {
    return baseRows.keySet().longStream();
  }

  /** Returns the mutation that gives a written {@code id} its state in the base. */
  public Mutation getBaseState(long id) {
    long row = baseRows.get(id);
    return row == ABSENT
        ? Mutation.createDelete(id)
        : new Mutation(id, workload.base().vectors(), row);
  }

  /**
   * Returns write {@code sequence} of a phase. A rate search needs more writes than the phase has,
   * so later passes over its rows alternately restore the base state and repeat the writes.
   */
  public Mutation getMutation(int phaseIndex, long sequence) {
    Writes writes = workload.phases().get(phaseIndex).writes();
    Mutation mutation = writes.getMutation(sequence % writes.count());
    return sequence / writes.count() % 2 == 0 ? mutation : getBaseState(mutation.id());
  }
}
