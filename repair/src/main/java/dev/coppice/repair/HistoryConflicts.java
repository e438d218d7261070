package dev.coppice.repair;

import static java.util.Objects.requireNonNull;

import dev.coppice.index.Row;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.message.PointChanges.Insertion;
import dev.coppice.server.message.RecoveryResult.FoundRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Finds the replicas of a halted ID shard that have assigned one version to different writes. A
 * {@link SurvivorMerge} would take the watermark of each history as proof that the rows of the
 * other were removed.
 *
 * <p>Within one history, the committed state with the lower last version precedes the other. It
 * then has every row of the other whose version it has assigned.
 */
final class HistoryConflicts {
  private final RepairCaller caller;
  private final Map<RowSource.Halted, Long> lastVersionsBySurvivor = new HashMap<>();
  private final Map<Long, Set<String>> addressesByGroupId = new TreeMap<>();

  private HistoryConflicts(RepairCaller caller) {
    this.caller = caller;
  }

  /** Yields, by group id, the addresses of the replicas that conflict with the latest log. */
  static CompletableFuture<Map<Long, Set<String>>> findAddresses(
      RepairCaller caller, List<RowSource.Halted> shardSurvivors) {
    var conflicts = new HistoryConflicts(caller);
    var latestByGroupId = new HashMap<Long, RowSource.Halted>();
    var filled = new ArrayList<>(shardSurvivors);
    filled.removeIf(each -> !each.survivor().hasAllRows());
    filled.sort(RowSource.Halted.LOG_ORDER.reversed());
    filled.forEach(each -> latestByGroupId.putIfAbsent(each.getGroupId(), each));
    return caller
        .forEach(filled, conflicts::fetchLastVersion)
        .thenCompose(
            _ ->
                Futures.forEach(
                    caller.scheduler,
                    filled,
                    RowReader.MAX_SOURCE_COUNT,
                    each ->
                        conflicts.compareSurvivors(
                            requireNonNull(latestByGroupId.get(each.getGroupId())), each)))
        .thenApply(_ -> conflicts.addressesByGroupId);
  }

  private CompletableFuture<?> fetchLastVersion(RowSource.Halted survivor) {
    return RowReader.inspectCommittedState(caller, survivor.toSource())
        .thenAccept(shard -> lastVersionsBySurvivor.put(survivor, shard.watermark().version()));
  }

  private CompletableFuture<?> compareSurvivors(RowSource.Halted latest, RowSource.Halted other) {
    // A log is a prefix of a longer one that ends in the same term.
    if (latest.survivor().lastTerm() == other.survivor().lastTerm()) {
      return Futures.createCompleted();
    }
    boolean isLatestAhead = getLastVersion(latest) >= getLastVersion(other);
    RowSource.Halted ahead = isLatestAhead ? latest : other;
    RowSource.Halted behind = isLatestAhead ? other : latest;
    return RowReader.readRows(
        caller,
        ahead.toSource(),
        new int[] {Ids.getShardIndex(ahead.getGroupId())},
        List.of(),
        page -> {
          List<Insertion> rows =
              page.rows().stream().filter(row -> row.version() <= getLastVersion(behind)).toList();
          return RowReader.findRows(
              caller,
              behind.toSource(),
              rows,
              Insertion::id,
              (answeredRows, found) -> {
                if (!containsAll(found, answeredRows)) {
                  addressesByGroupId
                      .computeIfAbsent(other.getGroupId(), _ -> new TreeSet<>())
                      .add(other.address());
                }
              });
        });
  }

  private static boolean containsAll(FoundRows found, List<Insertion> rows) {
    Map<Long, List<Row>> rowsById = found.rows().stream().collect(Collectors.groupingBy(Row::id));
    return rows.stream()
        .allMatch(
            row ->
                rowsById.getOrDefault(row.id(), List.of()).stream()
                    .anyMatch(other -> other.hasSameContent(row.toRow())));
  }

  private long getLastVersion(RowSource.Halted survivor) {
    return requireNonNull(lastVersionsBySurvivor.get(survivor));
  }
}
