package dev.coppice.server.ingest;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.LookupMessage.PointRows;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.idshard.ShardImport;
import dev.coppice.server.message.FillMessage.FillPage;
import dev.coppice.server.message.FillMessage.FillPull;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Routes the rows of a committed import on an ID shard's leader, and gives each cell its own. */
final class FillSource implements GroupWorker {
  private static final PointRows NO_ROWS = new PointRows(new long[0], new float[0], List.of());

  private record WaitingPull(FillPull pull, Request request) {}

  private final LeaderTerm term;
  private final NodeContext context;
  private final IdShard shard;
  private final Function<CollectionSpec, TreeSnapshot> getTree;
  private final Runnable onIndexCreated;
  private final List<WaitingPull> waitingPulls = new ArrayList<>();
  private @Nullable LeafIndex index;
  private long indexedImportId;
  private boolean isClosed;

  /**
   * @param getTree returns the node's current tree
   * @param onIndexCreated runs when there are new slices for {@link #tryRouteSlice}
   */
  FillSource(
      LeaderTerm term, Function<CollectionSpec, TreeSnapshot> getTree, Runnable onIndexCreated) {
    this.term = term;
    this.getTree = getTree;
    this.onIndexCreated = onIndexCreated;
    context = term.context();
    shard = (IdShard) term.replica().getMachine();
  }

  /** Returns the id of the import whose rows the cells may copy from {@code shard}, or 0. */
  static long findFillingImportId(IdShard shard) {
    ShardImport state = shard.getImport();
    return state != null && state.isCommitted() ? state.getImportId() : 0;
  }

  /** The read shows that the shard had accepted no later write when the cell began its fill. */
  void handlePull(FillPull pull, Request request) {
    term.replica().read(request, () -> context.scheduler().defer(() -> answerPull(pull, request)));
  }

  /** Starts to route a slice if one remains, and then runs {@code onDone} at its end. */
  boolean tryRouteSlice(Runnable onDone) {
    LeafIndex current = index;
    if (current == null || !current.hasUnstartedSlice()) {
      return false;
    }
    current.routeNextSlice(
        context.workers(),
        corruption -> {
          if (corruption != null) {
            term.replica().dropAsCorrupt(corruption);
          } else if (current.isComplete()) {
            takeWaitingPulls().forEach(waiting -> answerPull(waiting.pull(), waiting.request()));
          }
          onDone.run();
        });
    return true;
  }

  @Override
  public void tick() {
    CollectionRecord record = shard.getRecord();
    // From that version on, the map has the cells that the directory had at the commit.
    if (index == null && record != null && context.map().getVersion() >= record.version()) {
      createIndex();
    }
    takeWaitingPulls()
        .forEach(
            waiting -> waiting.request().reply(new FillPage(NO_ROWS, new long[0], 0, 0, null)));
  }

  @Override
  public boolean isNeeded() {
    return !isClosed
        && term.isCurrent()
        && findFillingImportId(shard) != 0
        && (index == null || indexedImportId == findFillingImportId(shard));
  }

  @Override
  public void close() {
    isClosed = true;
    closeIndex();
    takeWaitingPulls().forEach(waiting -> waiting.request().reply(new RedirectReply(0, null)));
  }

  private List<WaitingPull> takeWaitingPulls() {
    List<WaitingPull> pulls = List.copyOf(waitingPulls);
    waitingPulls.clear();
    return pulls;
  }

  private void answerPull(FillPull pull, Request request) {
    if (pull.importId() != findFillingImportId(shard) && term.isCurrent()) {
      request.replyError(
          ErrorCode.CONFLICT,
          "ID shard %d has no committed import with importId=%d"
              .formatted(shard.getShardIndex(), pull.importId()));
      return;
    }
    if (!isNeeded() || context.map().getRecovery().isRunning()) {
      request.reply(new RedirectReply(0, null));
      return;
    }
    if (index == null || !index.getTree().includesRegion(pull.region())) {
      if (!getTree.apply(shard.getCollection()).includesRegion(pull.region())) {
        context.synchronizer().refresh(null);
        waitingPulls.add(new WaitingPull(pull, request));
        return;
      }
      createIndex();
    }
    LeafIndex current = requireNonNull(index);
    if (current.isComplete()) {
      current.readPage(
          context,
          pull,
          request::reply,
          corruption -> {
            request.reply(new RedirectReply(0, null));
            term.replica().dropAsCorrupt(corruption);
          });
    } else {
      waitingPulls.add(new WaitingPull(pull, request));
    }
  }

  private void createIndex() {
    // A shard that is being rebuilt lacks rows.
    if (!context.map().getRecovery().isRunning()) {
      closeIndex();
      index =
          new LeafIndex(
              context.scheduler().getRandom().nextLong() | 1,
              getTree.apply(shard.getCollection()),
              shard,
              context.tuning().store());
      indexedImportId = findFillingImportId(shard);
      onIndexCreated.run();
    }
  }

  private void closeIndex() {
    if (index != null) {
      index.close();
      index = null;
    }
  }
}
