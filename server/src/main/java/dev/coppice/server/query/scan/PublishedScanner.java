package dev.coppice.server.query.scan;

import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import dev.coppice.server.query.admission.Admission;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.runtime.NodeContext;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The scans of a query loop. It runs those of cheap, published cells, and the owner thread the
 * rest.
 */
public final class PublishedScanner implements LocalScanner {
  private final NodeContext context;
  private final CellPublisher publisher;
  private final ScanScheduler scheduler;
  private final Admission admission;

  private final BiConsumer<ScanRequest, Consumer<Message>> ownerScanner;

  public PublishedScanner(
      NodeContext context,
      CellPublisher publisher,
      ScanScheduler scheduler,
      Admission admission,
      BiConsumer<ScanRequest, Consumer<Message>> ownerScanner) {
    this.context = context;
    this.publisher = publisher;
    this.scheduler = scheduler;
    this.admission = admission;
    this.ownerScanner = ownerScanner;
  }

  /** Returns whether this loop would now scan all of the cells itself. */
  public boolean canScan(long... labels) {
    return findCheapCells(labels) != null;
  }

  private PublishedCell @Nullable [] findCheapCells(long[] labels) {
    var cells = new PublishedCell[labels.length];
    for (int index = 0; index < labels.length; index++) {
      PublishedCell cell = publisher.findCell(labels[index]);
      if (cell == null || !cell.isCheap()) {
        return null;
      }
      cells[index] = cell;
    }
    return cells;
  }

  @Override
  public Readiness getReadiness(long label) {
    if (scheduler.getConfirmer().isStalled(label)) {
      return Readiness.NOT_READY;
    }
    return publisher.findCell(label) == null ? Readiness.UNPUBLISHED : Readiness.READY;
  }

  @Override
  public long estimatePayloadBytes(long label) {
    PublishedCell cell = publisher.findCell(label);
    return cell == null ? 0 : cell.estimatePayloadBytes();
  }

  @Override
  public void recordDemand(long label, int demandCount) {
    PublishedCell cell = publisher.findCell(label);
    if (cell != null) {
      cell.getLoad().recordOfferedScans(demandCount, context.counters());
    }
  }

  @Override
  public long getRoundCount() {
    return scheduler.getConfirmer().getRoundCount();
  }

  @Override
  public Runnable startScan(
      ScanRequest message,
      @Nullable ProvisionalReply provisionalReply,
      long earlierRoundCount,
      Consumer<Message> onReply) {

    long nowNanos = context.nanoTime();
    PublishedCell[] cells = findCheapCells(message.labels());
    if (cells == null || ScanScheduler.isLongScan(message)) {
      ownerScanner.accept(message, onReply);
      return () -> {};
    }
    var scan = new NodeScan(message, scheduler, nowNanos, provisionalReply, onReply);
    for (PublishedCell cell : cells) {
      cell.getLoad().recordOfferedScans(message.demandCount(), context.counters());
    }
    if (admission.shouldRefuseScan(message, nowNanos)) {
      context.counters().increment(Counter.SCANS_SHED);
      refuseCells(scan);
    } else {

      context.counters().add(Counter.QUERY_LOOP_SCANS, cells.length);
      for (int cellIndex = 0; cellIndex < cells.length; cellIndex++) {
        scan.startCell(cellIndex, cells[cellIndex], earlierRoundCount);
      }
    }
    return scan::cancel;
  }

  private static void refuseCells(NodeScan scan) {
    long[] labels = scan.request.labels();
    for (int cellIndex = 0; cellIndex < labels.length; cellIndex++) {
      scan.refuseCell(cellIndex, ScanService.createRefusal(labels[cellIndex]));
    }
  }
}
