package dev.coppice.repair;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.message.RecoveryCall;
import dev.coppice.server.message.RecoveryCall.FindRows;
import dev.coppice.server.message.RecoveryCall.InspectSurvivor;
import dev.coppice.server.message.RecoveryCall.ListSurvivors;
import dev.coppice.server.message.RecoveryCall.OpenRows;
import dev.coppice.server.message.RecoveryCall.ReadRows;
import dev.coppice.server.message.RecoveryCall.ReadTombstones;
import dev.coppice.server.message.RecoveryResult;
import dev.coppice.server.message.RecoveryResult.DamagedRow;
import dev.coppice.server.message.RecoveryResult.FoundRows;
import dev.coppice.server.message.RecoveryResult.RowPage;
import dev.coppice.server.message.RecoveryResult.ShardSurvivor;
import dev.coppice.server.message.RecoveryResult.SurvivorList;
import dev.coppice.server.message.RecoveryResult.Tombstones;
import dev.coppice.server.message.RepairMessage.RecoveryReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's reads of one {@link RowSource}. After a damaged row of an available group it
 * uses another voter. A read that finds no intact replica throws {@link DamagedSourceException}.
 */
final class RowReader {
  /** The number of sources that one step of a repair reads at once. */
  static final int MAX_SOURCE_COUNT = 16;

  /** A row that the repair needs fails its checksum in every replica of {@code source}. */
  static final class DamagedSourceException extends CoppiceException {
    private static final long serialVersionUID = 1;

    final transient RowSource source;

    DamagedSourceException(RowSource source, String reason) {
      super(
          ErrorCode.UNAVAILABLE,
          "%s has a damaged row (%s), and no intact replica is as current"
                  .formatted(source.formatName(), reason)
              + (source.halted() == null
                  ? ""
                  : ". To go on without that replica, restart its node"));
      this.source = source;
    }
  }

  private static final int MAX_READ_ATTEMPT_COUNT = 5;

  private final RepairCaller caller;
  private final RowSource source;
  private final Set<String> damagedAddresses = new HashSet<>();

  /** The node that has sent the last reply. */
  private @Nullable String address;

  private long cursorId;
  private int attemptCount = 1;
  private int answeredIdCount;

  /** The replica prefetches the rows of all ids of a request, also those that it then omits. */
  private int maxIdCount = Integer.MAX_VALUE;

  private RowReader(RepairCaller caller, RowSource source) {
    this.caller = caller;
    this.source = source;
    address = source.halted() == null ? null : source.halted().address();
  }

  /** Yields the halted replicas of cells and ID shards on {@code nodes} that have any state. */
  static CompletableFuture<List<RowSource.Halted>> listSurvivors(
      RepairCaller caller, Collection<NodeRecord> nodes) {
    var survivors = new ArrayList<RowSource.Halted>();
    return caller
        .forEach(
            nodes,
            node ->
                caller
                    .callAddress(node.address(), 0, new ListSurvivors(), caller.createDeadline())
                    .thenAccept(
                        reply ->
                            RepairCaller.getResult(
                                    reply, SurvivorList.class, "node " + node.address())
                                .survivors()
                                .stream()
                                .filter(survivor -> survivor.lastIndex() > 0)
                                .map(survivor -> new RowSource.Halted(node.address(), survivor))
                                .forEach(survivors::add)))
        .thenApply(_ -> survivors);
  }

  static <T extends RecoveryResult> CompletableFuture<T> inspectSurvivor(
      RepairCaller caller, RowSource source, Class<T> type) {
    return new RowReader(caller, source)
        .callIntactReplica(new InspectSurvivor(source.getMemberId(), /* isCommittedOnly= */ false))
        .thenApply(reply -> RepairCaller.getResult(reply, type, source.formatName()));
  }

  /** Inspects a halted ID shard without its unapplied entries, even if its rows are damaged. */
  static CompletableFuture<ShardSurvivor> inspectCommittedState(
      RepairCaller caller, RowSource source) {
    return new RowReader(caller, source)
        .callIntactReplica(new InspectSurvivor(source.getMemberId(), /* isCommittedOnly= */ true))
        .thenApply(
            reply -> RepairCaller.getResult(reply, ShardSurvivor.class, source.formatName()));
  }

  static CompletableFuture<Tombstones> readTombstones(RepairCaller caller, RowSource cell) {
    return new RowReader(caller, cell)
        .callIntactReplica(new ReadTombstones(cell.getMemberId()))
        .thenApply(reply -> RepairCaller.getResult(reply, Tombstones.class, cell.formatName()));
  }

  /** Returns how many ids one call of {@link #findRows} may have. */
  static int getMaxIdCount(RepairCaller caller, CollectionSpec collection) {
    return PointChanges.getMaxCount(caller.context.tuning().chunkBytes(), collection.dimension());
  }

  /**
   * Looks up the ids of {@code items}. Large payloads take several replies, each of which {@code
   * onFound} receives with the items that it answers.
   */
  static <T> CompletableFuture<Void> findRows(
      RepairCaller caller,
      RowSource source,
      List<T> items,
      ToLongFunction<T> getId,
      BiConsumer<List<T>, FoundRows> onFound) {
    var reader = new RowReader(caller, source);
    return Futures.repeat(
        caller.scheduler,
        () -> {
          int from = reader.answeredIdCount;
          List<T> asked =
              items.subList(from, from + Math.min(items.size() - from, reader.maxIdCount));
          return reader
              .callIntactReplica(
                  new FindRows(source.getMemberId(), asked.stream().mapToLong(getId).toArray()))
              .thenApply(
                  reply -> {
                    var found = RepairCaller.getResult(reply, FoundRows.class, source.formatName());
                    int count = asked.size() - found.omittedIdCount();
                    onFound.accept(asked.subList(0, count), found);
                    reader.answeredIdCount += count;
                    reader.maxIdCount = 2 * count;
                    return reader.answeredIdCount < items.size();
                  });
        });
  }

  /**
   * Passes the pages of a snapshot to {@code onPage}, one at a time. After a lost page it starts
   * again with a new snapshot, so {@code onPage} must accept a row twice. See {@link OpenRows}.
   */
  static CompletableFuture<Void> readRows(
      RepairCaller caller,
      RowSource source,
      int[] shardIndexes,
      List<TreeNode> pathNodes,
      Function<RowPage, CompletableFuture<?>> onPage) {
    var reader = new RowReader(caller, source);
    var open = new OpenRows(shardIndexes, pathNodes, source.halted() != null, source.getMemberId());
    Supplier<CompletableFuture<Message>> fetchPage =
        () ->
            reader.cursorId == 0
                ? reader.callIntactReplica(open)
                : caller.callOnce(
                    requireNonNull(reader.address),
                    0,
                    new ReadRows(reader.cursorId),
                    RepairCaller.TIMEOUT_NANOS);
    return Futures.repeat(
        caller.scheduler,
        () -> fetchPage.get().thenCompose(reply -> reader.handlePage(reply, onPage)));
  }

  /** Yields whether to fetch another page. */
  private CompletableFuture<Boolean> handlePage(
      Message reply, Function<RowPage, CompletableFuture<?>> onPage) {
    if (reply instanceof RecoveryReply(RowPage page)) {
      cursorId = page.cursorId();
      return onPage.apply(page).thenApply(_ -> page.cursorId() != 0);
    }
    if (reply instanceof RecoveryReply(DamagedRow damage)) {
      chooseOtherVoter(damage);
    } else if (cursorId == 0 || attemptCount++ == MAX_READ_ATTEMPT_COUNT) {
      throw RepairCaller.createFailure(source.formatName(), reply);
    }
    cursorId = 0;
    return completedFuture(true);
  }

  private CompletableFuture<Message> callIntactReplica(RecoveryCall call) {
    CompletableFuture<Message> future =
        source.halted() == null && damagedAddresses.isEmpty()
            ? caller
                .callLeader(source.groupId(), call)
                .thenApply(
                    outcome -> {
                      address = outcome.address();
                      return outcome.reply();
                    })
            : caller.callAddress(
                requireNonNull(address), source.groupId(), call, caller.createDeadline());
    return future.thenCompose(
        reply -> {
          if (reply instanceof RecoveryReply(DamagedRow damage)) {
            chooseOtherVoter(damage);
            return callIntactReplica(call);
          }
          return completedFuture(reply);
        });
  }

  private void chooseOtherVoter(DamagedRow damage) {
    damagedAddresses.add(requireNonNull(address));
    Placement placement = caller.context.map().getPlacement(source.groupId());
    long[] nodeIds =
        source.halted() != null || placement == null
            ? new long[0]
            : placement.getActiveVoterNodeIds();
    address =
        Arrays.stream(nodeIds)
            .mapToObj(caller.context.map()::getAddress)
            .filter(Objects::nonNull)
            .filter(candidate -> !damagedAddresses.contains(candidate))
            .findFirst()
            .orElseThrow(() -> new DamagedSourceException(source, damage.reason()));
  }
}
