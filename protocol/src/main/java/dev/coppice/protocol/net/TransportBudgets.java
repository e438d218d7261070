package dev.coppice.protocol.net;

import dev.coppice.protocol.net.NodeMemory.Priority;
import dev.coppice.protocol.runtime.Role;

/**
 * The budgets that a transport shares with its siblings. Clients and nodes have separate ones, so
 * that clients cannot stop replication.
 */
record TransportBudgets(
    MemoryBudget nodeFrames,
    MemoryBudget clientFrames,
    MemoryBudget fragments,
    OutputBudget nodeOutput,
    OutputBudget clientOutput,
    WriteBudget writes,
    DescriptorBudget descriptors) {
  /** The JVM's default limit of direct memory equals {@code heapBytes}. */
  static TransportBudgets create(
      TransportLimits limits, long heapBytes, DescriptorBudget descriptors) {
    return create(limits, new NodeMemory(heapBytes), descriptors);
  }

  static TransportBudgets create(
      TransportLimits limits, NodeMemory memory, DescriptorBudget descriptors) {
    long heapBytes = memory.getHeapBytes();
    return new TransportBudgets(
        memory.openAccount(Priority.REPLICATION, limits.partialFrameBytes()),
        memory.openAccount(Priority.STATE, limits.partialFrameBytes()),
        memory.openAccount(Priority.REPLICATION, heapBytes / 4),
        new OutputBudget(heapBytes / 8),
        new OutputBudget(heapBytes / 8),
        new WriteBudget(memory),
        descriptors);
  }

  MemoryBudget getFrameBudget(Role peerRole) {
    return peerRole == Role.NODE ? nodeFrames : clientFrames;
  }

  OutputBudget getOutputBudget(Role peerRole) {
    return peerRole == Role.NODE ? nodeOutput : clientOutput;
  }
}
