package dev.coppice.server.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.geometry.PartialNode;
import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.Recovery;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Backoff;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand;
import dev.coppice.server.cell.CellLeader;
import dev.coppice.server.cell.CellRegions;
import dev.coppice.server.message.CatalogMessage.RecordCommitted;
import dev.coppice.server.message.FillMessage.FillPage;
import dev.coppice.server.message.FillMessage.FillPull;
import dev.coppice.server.message.FillMessage.FillRegion;
import dev.coppice.server.message.FillMessage.FillRunning;
import dev.coppice.server.message.Watermark;
import dev.coppice.server.runtime.NodeContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies the rows of an import from all ID shards to a cell's leader, and commits them as one
 * attachment. After any failure, the directory's next request starts a new attempt.
 */
final class CellFiller implements GroupWorker {
  private static final int MAX_PULL_COUNT = 8;
  private static final long PULL_TIMEOUT_NANOS = SECONDS.toNanos(30);
  private static final long MIN_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(200);

  /** An attempt that fails on a full disk has copied and indexed all rows. */
  private static final long MAX_RETRY_DELAY_NANOS = SECONDS.toNanos(30);

  private final LeaderTerm term;
  private final NodeContext context;
  private final Cell cell;
  private final BuildSlots slots;
  private final Backoff backoff = new Backoff(MIN_RETRY_DELAY_NANOS, MAX_RETRY_DELAY_NANOS);
  private @Nullable Attempt attempt;
  private String lastFailure = "";
  private long retryNanos = Long.MIN_VALUE;

  CellFiller(LeaderTerm term, BuildSlots slots) {
    this.term = term;
    this.slots = slots;
    context = term.context();
    cell = (Cell) term.replica().getMachine();
  }

  Message answerRequest(CollectionRecord record) {
    if (cell.getFilledImportId() == record.getImport().id()) {
      return new RecordCommitted(cell.getRegions().leafIds());
    }
    // From here on, this leader begins no handoff.
    context.map().learnFacts(List.of(record));
    if (attempt == null && context.nanoTime() >= retryNanos && cell.isImportFilling()) {
      attempt = new Attempt(record);
    }
    return new FillRunning(lastFailure);
  }

  @Override
  public void tick() {}

  @Override
  public boolean isNeeded() {
    return term.isCurrent() && (attempt != null || cell.isImportFilling());
  }

  @Override
  public void close() {
    if (attempt != null) {
      attempt.builder.close();
    }
  }

  private static FillRegion createRegion(CellRegions regions) {
    var ids = new LongArrayList();
    var versions = new LongArrayList();
    for (TreeNode node : regions.pathNodes()) {
      if (!node.isLeaf()) {
        ids.add(node.id());
        versions.add(node.version());
      }
    }
    for (PartialNode node : regions.partialNodes()) {
      ids.add(node.id());
      versions.add(node.version());
    }
    return new FillRegion(regions.leafIds(), ids.toLongArray(), versions.toLongArray());
  }

  private final class Attempt {
    final AttachmentBuilder builder;
    private final CollectionRecord record;
    private final CollectionSpec collection = cell.getCollection();
    private final List<Watermark> watermarks = new ArrayList<>();

    /** The cells start at different shards, so that they load all of them. */
    private final int firstShard = context.scheduler().getRandom().nextInt(collection.shardCount());

    private long recoveryId;
    private long beginIndex;
    private int startedShardCount;

    Attempt(CollectionRecord record) {
      this.record = record;
      long expectedBytes =
          context.getSettings().maxCellSize()
              * AttachmentBuilder.getRowBytes(collection.dimension());
      builder =
          new AttachmentBuilder(
              term,
              slots,
              context.createStore(collection, true),
              expectedBytes,
              this::proposeBegin,
              this::fail);
    }

    private void proposeBegin() {
      recoveryId = context.map().getRecovery().getRunId();
      if (!failIfRepaired()) {
        term.replica().propose(new CellCommand.BeginFill(record).encode(), _ -> startPulls());
      }
    }

    private void startPulls() {
      if (!builder.isOpen()) {
        return;
      }
      beginIndex = cell.getFillBeginIndex();
      if (beginIndex == 0) {
        fail("it has an unfinished handoff");
        return;
      }
      FillRegion region = createRegion(cell.getRegions());
      while (startedShardCount < Math.min(MAX_PULL_COUNT, collection.shardCount())) {
        pullNextShard(region);
      }
    }

    private void pullNextShard(FillRegion region) {
      int shardIndex =
          collection.getFirstShardIndex()
              + (firstShard + startedShardCount++) % collection.shardCount();
      sendPull(
          new FillPull(Ids.getShardGroupId(shardIndex), record.getImport().id(), region, 0, 0));
    }

    private void sendPull(FillPull pull) {
      long nowNanos = context.nanoTime();
      context
          .caller()
          .callLeader(
              pull.groupId(),
              () -> pull,
              nowNanos,
              nowNanos + PULL_TIMEOUT_NANOS,
              () -> !builder.isOpen(),
              outcome -> {
                if (!builder.isOpen()) {
                  return;
                }
                if (outcome.reply() instanceof FillPage page) {
                  builder.addRows(
                      page.rows(), row -> page.versions()[row], () -> continuePull(pull, page));
                } else {
                  fail(
                      outcome.reply() instanceof ErrorReply error
                          ? error.message()
                          : "the collection was deleted");
                }
              });
    }

    private void continuePull(FillPull pull, FillPage page) {
      Watermark watermark = page.watermark();
      if (watermark == null) {
        sendPull(
            new FillPull(
                pull.groupId(),
                pull.importId(),
                pull.region(),
                page.indexId(),
                page.nextPosition()));
        return;
      }
      watermarks.add(watermark);
      if (startedShardCount < collection.shardCount()) {
        pullNextShard(pull.region());
      } else if (watermarks.size() == collection.shardCount()) {
        builder.flushRows(() -> builder.copyToMembers(this::proposeFill));
      }
    }

    private void proposeFill(long attachmentId) {
      if (failIfRepaired()) {
        return;
      }
      ((CellLeader) term.role()).addWatermarks(watermarks);
      long importId = record.getImport().id();
      term.replica()
          .propose(
              new CellCommand.Fill(importId, beginIndex, watermarks).encode(),
              attachmentId,
              _ -> {
                if (cell.getFilledImportId() == importId) {
                  finish();
                } else {
                  fail("it has changed meanwhile");
                }
              });
    }

    /** A repair may rebuild an ID shard from the cells, and so without the rows of this attempt. */
    private boolean failIfRepaired() {
      Recovery recovery = context.map().getRecovery();
      boolean isRepaired = recovery.isRunning() || recovery.getRunId() != recoveryId;
      if (isRepaired) {
        fail("'coppice recover' is running, or was interrupted");
      }
      return isRepaired;
    }

    private void fail(String reason) {
      lastFailure = "cell %d cannot copy its rows: %s".formatted(cell.getLabel(), reason);
      retryNanos = context.nanoTime() + backoff.recordFailure(context.scheduler().getRandom());
      finish();
    }

    private void finish() {
      builder.close();
      attempt = null;
    }
  }
}
