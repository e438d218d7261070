package dev.coppice.protocol.net;

import dev.coppice.protocol.runtime.Role;

/**
 * The budgets that a transport shares with its siblings. Clients and nodes have separate ones, so
 * that clients cannot stop replication.
 */
record TransportBudgets(
    MemoryBudget nodeFrames,
    MemoryBudget clientFrames,
    OutputBudget nodeOutput,
    OutputBudget clientOutput,
    WriteBudget writes,
    DescriptorBudget descriptors) {
  /** The JVM's default limit of direct memory equals {@code heapBytes}. */
  static TransportBudgets create(
      TransportLimits limits, long heapBytes, DescriptorBudget descriptors) {
    return new TransportBudgets(
        new MemoryBudget(limits.partialFrameBytes()),
        new MemoryBudget(limits.partialFrameBytes()),
        new OutputBudget(heapBytes / 8),
        new OutputBudget(heapBytes / 8),
        new WriteBudget(heapBytes / 16),
        descriptors);
  }

  MemoryBudget getFrameBudget(Role peerRole) {
    return peerRole == Role.NODE ? nodeFrames : clientFrames;
  }

  OutputBudget getOutputBudget(Role peerRole) {
    return peerRole == Role.NODE ? nodeOutput : clientOutput;
  }
}
