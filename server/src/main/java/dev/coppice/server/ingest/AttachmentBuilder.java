package dev.coppice.server.ingest;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.MaintenanceTask;
import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.replica.maintenance.StoreMaintainer;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;

/**
 * Collects rows on a group's leader, writes them to segment files, and has the other members copy
 * those. The result is an {@linkplain Attachments attachment}, ready for its entry. No callback
 * runs after {@link #close} or the end of the term.
 */
final class AttachmentBuilder {
  private final LeaderTerm term;
  private final NodeContext context;
  private final PointStore store;
  private final BuildSlots.Slot slot;
  private final Consumer<String> onFailure;

  /** What follows the running flush. It is empty if there is none. */
  private final List<Runnable> flushWaiters = new ArrayList<>();

  private long attachmentId;
  private boolean isClosed;

  /** Takes over the empty {@code store}. Rows may be added once {@code onStarted} has run. */
  AttachmentBuilder(
      LeaderTerm term,
      BuildSlots slots,
      PointStore store,
      long expectedBytes,
      Runnable onStarted,
      Consumer<String> onFailure) {
    this.term = term;
    this.store = store;
    this.onFailure = onFailure;
    context = term.context();
    store.setFields(term.replica().getMachine().getColumnFields());
    slot = slots.claimSlot(expectedBytes, () -> runIfOpen(onStarted));
  }

  /** Returns the heap that a buffered row without a payload takes. */
  static long getRowBytes(int dimension) {
    return 2L * Long.BYTES + (long) Float.BYTES * dimension;
  }

  boolean isOpen() {
    return !isClosed && term.isCurrent();
  }

  PointStore getStore() {
    return store;
  }

  /**
   * Adds rows, each in place of an earlier one with its id and version. Runs {@code onAdded} once
   * there is room for more.
   */
  void addRows(PointRows rows, IntToLongFunction getVersion, Runnable onAdded) {
    try {
      for (int row = 0; row < rows.ids().length; row++) {
        long id = rows.ids()[row];
        long version = getVersion.applyAsLong(row);
        byte[] payload = rows.payloads().isEmpty() ? Row.NO_PAYLOAD : rows.payloads().get(row);
        while (!store.insert(id, version, rows.vectors(), row * store.getDimension(), payload)) {
          store.remove(id, version);
        }
      }
    } catch (CorruptSegmentException corruption) {
      onFailure.accept(String.valueOf(corruption.getMessage()));
      return;
    }
    if (flushWaiters.isEmpty() && slot.tryReserve(store.getBufferedBytes())) {
      onAdded.run();
    } else {
      flushRows(onAdded);
    }
  }

  /** Runs {@code onFlushed} once all rows are in files. */
  void flushRows(Runnable onFlushed) {
    flushWaiters.add(onFlushed);
    if (flushWaiters.size() == 1) {
      continueFlush();
    }
  }

  /**
   * Passes the id of the attachment to {@code onCopied} once a majority has it, or 0 if there are
   * no rows. All rows must be flushed.
   */
  void copyToMembers(LongConsumer onCopied) {
    if (store.getRowCount() == 0) {
      onCopied.accept(0);
      return;
    }
    attachmentId = term.replica().getAttachments().addPinnedStore(store);
    new AttachmentBroadcast(
            term, attachmentId, this::isOpen, () -> onCopied.accept(attachmentId), onFailure)
        .start();
  }

  /** Must not be called while the attachment's entry waits to be appended. */
  void close() {
    isClosed = true;
    slot.release();
    if (attachmentId == 0) {
      store.close();
    } else {
      term.replica().getAttachments().unpinStore(attachmentId);
    }
  }

  private void continueFlush() {
    MaintenanceTask task = store.startFinalFlush();
    if (task == null) {
      List<Runnable> waiters = List.copyOf(flushWaiters);
      flushWaiters.clear();
      waiters.forEach(this::runIfOpen);
      return;
    }
    context
        .workers()
        .submit(
            Workers.Lane.BACKGROUND,
            () -> StoreMaintainer.tryRun(task),
            failure -> {
              store.finishMaintenance(task);
              runIfOpen(
                  () ->
                      failure.ifPresentOrElse(
                          cause ->
                              onFailure.accept("cannot write a segment: " + cause.getMessage()),
                          this::continueFlush));
            });
  }

  private void runIfOpen(Runnable task) {
    if (isOpen()) {
      task.run();
    }
  }
}
