package dev.coppice.server.replica;

import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentStorage;
import dev.coppice.protocol.message.Message;
import dev.coppice.raft.state.SnapshotMetadata;
import java.util.List;
import java.util.function.Consumer;

/** The state of a group on this node: a {@link Replica}, or a cache, which is no member. */
public interface GroupCopy {
  long getGroupId();

  StateMachine getMachine();

  /** Returns all stores whose files the copy needs, starting with those of its state machine. */
  default List<PointStore> getStores() {
    return getMachine().getStores();
  }

  long getAppliedIndex();

  /** Returns the position of the state machine in the group's log. */
  SnapshotMetadata getSnapshotMetadata();

  /** Returns the storage of the state machine's segments. */
  SegmentStorage getSegmentStorage();

  /** Returns whether a read would not wait for a copy. */
  boolean isServing();

  boolean isClosed();

  /**
   * Passes true to {@code onDone} once the state machine reflects every write that was acknowledged
   * before this call; or false if the group seems to lack a majority.
   */
  void read(Consumer<Boolean> onDone);

  /** Returns the reply to a request whose {@link #read} has failed. */
  Message createReadFailure();

  void close();
}
