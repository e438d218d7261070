package dev.coppice.server.replica;

import dev.coppice.index.PointStore;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.message.Message;
import java.util.List;
import java.util.function.BooleanSupplier;

/** The replicated state of a group. What {@link #apply} decides depends on the log alone. */
public interface StateMachine {
  /** Applies a committed command, and returns the reply for its proposer. */
  Message apply(long index, byte[] command);

  /** The same for an entry with an attachment, whose rows the state machine may absorb. */
  default Message apply(long index, byte[] command, PointStore attachment) {
    throw new UnsupportedOperationException(
        "the entry at index=%d has an attachment".formatted(index));
  }

  /** Notes that the log has new entries from {@code firstIndex} on, before any is applied. */
  default void recordAppend(long firstIndex) {}

  /** Returns the encoded state apart from {@link #getStores}. */
  byte[] saveMetadata();

  /** Returns the stores, in the order in which {@link GroupFactory#createMachine} expects them. */
  List<PointStore> getStores();

  /** Returns whether the state needs a leader to finish something, even if no request arrives. */
  boolean hasUnfinishedWork();

  /** Returns a test of whether the unfinished work of this moment has ended. */
  default BooleanSupplier trackOpenWork() {
    return () -> !hasUnfinishedWork();
  }

  /** Drops the overwritten vectors that are on the heap and could be written again. */
  default void dropRemovedVectors() {}

  /** Returns how many commands with another group's vectors this instance has applied. */
  default long getTransferCount() {
    return 0;
  }

  /** Returns the fields for which the stores should have columns. */
  default Fields getColumnFields() {
    return Fields.NONE;
  }

  /** Returns whether large merges of the stores should wait. It must not stay true for long. */
  default boolean defersLargeRewrites() {
    return false;
  }

  /** Returns whether no request needs this state yet, so that a copy of it is not urgent. */
  default boolean isStaging() {
    return false;
  }

  /** Returns the ids that {@code command} looks up in the first store, if that may be uncached. */
  default long[] findLookupIds(byte[] command) {
    return new long[0];
  }

  /** Returns whether {@code command} can add rows to the stores. */
  default boolean hasInsertions(byte[] command) {
    return false;
  }

  /** Returns the heap that the vectors of incomplete writes take, apart from the stores. */
  default long getIntentBytes() {
    return 0;
  }

  /** Returns the heap that the sessions of clients take. */
  default long getSessionBytes() {
    return 0;
  }

  /** Releases the stores. */
  default void close() {
    getStores().forEach(PointStore::close);
  }
}
