package dev.coppice.raft;

import dev.coppice.raft.state.Configuration;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.RunFence;
import dev.coppice.raft.state.SnapshotMetadata;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The {@link RunFence}s of a log, those of its compacted entries included. */
final class RunFences {
  /** Ordered by index. */
  private final List<RunFence> fences = new ArrayList<>();

  /** Returns the {@code minIntactIndex} of the member's last fence, or 0. */
  long findIndex(long memberId) {
    for (RunFence fence : fences.reversed()) {
      if (fence.memberId() == memberId) {
        return fence.minIntactIndex();
      }
    }
    return 0;
  }

  /** Returns the last fence up to {@code index} of each member of {@code configuration}. */
  List<RunFence> getFencesAt(long index, Configuration configuration) {
    Map<Long, RunFence> fencesByMemberId = new LinkedHashMap<>();
    for (RunFence fence : fences.reversed()) {
      if (fence.index() <= index && configuration.contains(fence.memberId())) {
        fencesByMemberId.putIfAbsent(fence.memberId(), fence);
      }
    }
    return List.copyOf(List.copyOf(fencesByMemberId.values()).reversed());
  }

  void append(Entry entry) {
    entry.fences().forEach(fences::add);
  }

  /** Removes the fences from {@code firstIndex} on. */
  void truncate(long firstIndex) {
    fences.removeIf(fence -> fence.index() >= firstIndex);
  }

  /** Drops the obsolete fences if the entries in {@code (previousIndex, index]} have added one. */
  void compact(long previousIndex, long index, Configuration configuration) {
    int count = fences.size();
    while (count > 0 && fences.get(count - 1).index() > index) {
      count--;
    }
    if (count > 0 && fences.get(count - 1).index() > previousIndex) {
      List<RunFence> retained = getFencesAt(index, configuration);
      fences.subList(0, count).clear();
      fences.addAll(0, retained);
    }
  }

  void reset(SnapshotMetadata snapshot) {
    fences.clear();
    fences.addAll(snapshot.fences());
  }
}
