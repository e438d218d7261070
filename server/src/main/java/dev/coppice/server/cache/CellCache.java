package dev.coppice.server.cache;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.SegmentStorage;
import dev.coppice.protocol.message.Message;
import dev.coppice.raft.state.Entry;
import dev.coppice.raft.state.SnapshotMetadata;
import dev.coppice.server.replica.CacheRegistry;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.StateMachine;
import dev.coppice.server.runtime.Counters.Counter;
import java.util.List;
import java.util.function.Consumer;

/**
 * A copy of a cell without a log, a vote or a membership. It applies only committed entries, in
 * order, so its state is always one that the voters have had.
 */
final class CellCache implements GroupCopy {
  private final CacheManager manager;
  private final CacheRegistry registry;
  private final long label;
  private final StateMachine machine;
  private final SnapshotMetadata snapshot;
  private final CachePuller puller;
  private long appliedIndex;
  private long appliedTerm;
  private boolean isClosed;

  CellCache(
      CacheManager manager,
      long label,
      StateMachine machine,
      SnapshotMetadata snapshot,
      CacheTopology topology) {
    this.manager = manager;
    this.label = label;
    this.machine = machine;
    this.snapshot = snapshot;
    registry = manager.replicas.getCacheRegistry();
    appliedIndex = snapshot.index();
    appliedTerm = snapshot.term();
    puller = new CachePuller(manager, this, topology);
  }

  CachePuller getPuller() {
    return puller;
  }

  @Override
  public long getGroupId() {
    return label;
  }

  @Override
  public StateMachine getMachine() {
    return machine;
  }

  @Override
  public long getAppliedIndex() {
    return appliedIndex;
  }

  long getAppliedTerm() {
    return appliedTerm;
  }

  /** The configuration is that of the first snapshot. Only caches copy this one, and ignore it. */
  @Override
  public SnapshotMetadata getSnapshotMetadata() {
    return new SnapshotMetadata(appliedIndex, appliedTerm, snapshot.configuration());
  }

  @Override
  public SegmentStorage getSegmentStorage() {
    return manager.storage;
  }

  @Override
  public boolean isServing() {
    return !isClosed && puller.isCaughtUp();
  }

  @Override
  public boolean isClosed() {
    return isClosed;
  }

  @Override
  public void read(Consumer<Boolean> onDone) {
    puller.addRead(onDone);
  }

  /** Only a voter reports a cell as unavailable, since this node may be the one that is cut off. */
  @Override
  public Message createReadFailure() {
    return manager.replicas.createRedirect(label);
  }

  /** Applies those of the consecutive {@code entries} that are new. The cache may close. */
  void applyEntries(List<Entry> entries) {
    long previousIndex = appliedIndex;
    try {
      for (Entry entry : entries) {
        if (entry.index() > appliedIndex) {
          if (entry.attachmentId() != 0) {
            close(); // A new copy has the rows of the attachment.
            break;
          }
          registry.recordEntry(label, entry);
          appliedIndex = entry.index();
          appliedTerm = entry.term();
          if (entry.command().length > 0) {
            machine.apply(entry.index(), entry.command());
          }
        }
      }
    } catch (CorruptSegmentException _) {
      close();
    }
    if (appliedIndex > previousIndex && !isClosed) {
      manager.maintainer.recordWrite(this);
      registry.onCacheChanged(this);
    }
  }

  @Override
  public void close() {
    if (!isClosed) {
      isClosed = true;
      machine.close();
      registry.onCacheChanged(this);
      puller.failReads();
      manager.context.counters().increment(Counter.CACHE_DROPS);
      manager.onCacheClosed(this);
    }
  }
}
