package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.client.AdminCalls;
import dev.coppice.client.SearchResult;
import dev.coppice.client.ingest.ImportOptions;
import dev.coppice.geometry.TreeNode;
import dev.coppice.index.PointStore;
import dev.coppice.index.Row;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.protocol.cluster.BulkImport;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.AdminMessage.PartitionRequest;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.server.cell.Cell;
import dev.coppice.server.cell.CellCommand;
import dev.coppice.server.directory.DirectoryLeader;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.message.PointChanges;
import dev.coppice.server.replica.GroupCopy;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.Counters.Counter;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An import by files, and what happens around it. {@link ImportCrashTest} has the crashes. */
final class ImportTest {
  @Test
  void importersShareOneLoad() {
    var test = new ImportCluster(1, 5, /* hasChurn= */ false);
    // Each importer has no rows for some ID shards, and shares others.
    IntFunction<SimulatedImporter> startImporter =
        index ->
            test.startImporter(
                new ImportOptions(7, index, 3, Duration.ofSeconds(30)),
                test.rows.stream()
                    .filter(row -> Ids.findShardIndex(row.id(), 6) % 5 % 3 == index)
                    .toList());
    List<SimulatedImporter> importers =
        new ArrayList<>(List.of(startImporter.apply(0), startImporter.apply(1)));
    test.cluster.runSeconds(20);

    assertThat(importers).noneMatch(importer -> importer.result.isDone());
    assertThat(test.countPoints()).isZero();
    assertThat(test.cluster.await(test::startSearchOfAllPoints).neighbors()).isEmpty();
    importers.add(startImporter.apply(2));

    assertThat(importers).allMatch(test::awaitResult);
    test.checkPoints();
  }

  @Test
  void importOutlastsAnOutageThatBeginsWhenItSubmitsItsTree() {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    SimulatedNetwork network = test.cluster.network;
    network.setSendListener(
        (_, _, envelope) -> {
          if (envelope.message() instanceof PartitionRequest) {
            network.setSendListener((_, _, _) -> {});
            network.addRule((_, _, _) -> SimulatedNetwork.Rule.DROP, SECONDS.toNanos(50));
          }
        });

    assertThat(test.awaitResult(test.startImporter())).isTrue();

    assertThat(test.cluster.await(() -> AdminCalls.countCells(test.client))).isGreaterThan(1);
    test.checkPoints();
  }

  @Test
  void plannedCellsAreCreatedWhileOneOfThreeNodesIsDown() {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    Server stopped = test.servers.getLast();
    stopped.kill();

    assertThat(test.awaitResult(test.startImporter())).isTrue();
    assertThat(test.cluster.await(() -> AdminCalls.countCells(test.client))).isGreaterThan(3);

    test.restartServer(stopped, stopped.disk);
    test.cluster.waitUntil(
        () ->
            test.getMap().getActivePlacements().stream()
                .allMatch(placement -> placement.getActiveVoterNodeIds().length == 3));
    test.checkPoints();
  }

  @Test
  void statusShowsTheStageOfARunningImport() {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    Supplier<BulkImport.Stage> getStage =
        () -> {
          test.cluster.runSeconds(3);
          return test.cluster
              .await(() -> AdminCalls.getStatusSummary(test.client))
              .collections()
              .getFirst()
              .importStage();
        };
    assertThat(getStage.get()).isNull();
    SimulatedImporter importer = startPartialImport(test);
    assertThat(getStage.get()).isEqualTo(BulkImport.Stage.LOADING);
    importer.abort();
    assertThat(getStage.get()).isNull();
  }

  @Test
  void restartedImporterSkipsTheStoredRows() {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    startPartialImport(test).kill();
    test.cluster.runSeconds(60);

    SimulatedImporter second = test.startImporter();

    assertThat(test.awaitResult(second)).isTrue();
    assertThat(second.storedPosition).isEqualTo(100);
    test.checkPoints();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedImportStoresNothingAndReleasesItsFence(boolean isKilled) {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    SimulatedImporter importer = startPartialImport(test);
    test.cluster.runSeconds(100);
    assertThatThrownBy(() -> test.cluster.await(() -> test.startUpsert(test.createRow(1))))
        .hasMessageContaining("takes no writes while an import fills it");
    assertThatThrownBy(
            () ->
                test.cluster.await(
                    () ->
                        test.client.changeCatalog(
                            new DeclareField("default", new Field("key", FieldType.KEYWORD)))))
        .hasMessageContaining("an import is loading");

    if (isKilled) {
      importer.kill();
    } else {
      importer.abort();
    }
    test.cluster.runSeconds(isKilled ? 85 : 2);

    test.checkDeletion();
    test.checkFilesAreDeleted();
    assertThat(test.awaitResult(test.startImporter())).isTrue();
    test.checkPoints();
  }

  /** Another run could skip such a row, if this one stopped before it had added the row again. */
  @Test
  void partThatRepeatsStoredPositionsNeverLeavesTheirRowsRemoved() {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    test.rows.clear();
    test.rows.addAll(test.expectedById.values());
    startPartialImport(test).kill();
    long groupId = Ids.getShardGroupId(0);
    var shard =
        (IdShard)
            ReplicaFinder.findReplica(ReplicaFinder.findLeader(test.servers, groupId), groupId)
                .orElseThrow()
                .getMachine();
    var rowCounts = new ArrayList<Long>();
    test.cluster.network.setSendListener(
        (_, _, _) ->
            rowCounts.add(shard.getStores().stream().mapToLong(PointStore::getRowCount).sum()));
    SimulatedImporter second = test.startImporter();
    second.repeatsStoredRows = true;

    assertThat(test.awaitResult(second)).isTrue();

    assertThat(rowCounts).isSorted();
    test.checkPoints();
  }

  @Test
  void shardsRefuseReadsAndNoHandoffBeginsWhileTheCellsAreFilled() {
    var test = new ImportCluster(2, 3, /* hasChurn= */ true);
    test.cluster.network.addRule(
        (_, _, type) -> type.equals("FillPage") ? SimulatedNetwork.Rule.DROP : 0,
        SECONDS.toNanos(80));
    SimulatedImporter importer = test.startImporter();
    test.cluster.waitUntil(() -> test.getImport().stage() == BulkImport.Stage.FILLING);
    test.cluster.runSeconds(3);
    long handoffCount = sumCounters(test, Counter.HANDOFFS_BEGUN);

    assertThatThrownBy(test::countPoints).hasMessageContaining("an import is filling");
    test.cluster.runSeconds(20);

    assertThat(sumCounters(test, Counter.HANDOFFS_BEGUN)).isEqualTo(handoffCount);
    assertThat(test.awaitResult(importer)).isTrue();
    test.checkPoints();
  }

  @Test
  void fillDoesNotReplaceAPointThatWasWrittenSinceItsBeginning() {
    var test = new ImportCluster(2, 1, /* hasChurn= */ false);
    var cell =
        (Cell)
            ReplicaFinder.findReplica(test.servers.getFirst(), Ids.FIRST_LABEL)
                .orElseThrow()
                .getMachine();
    var changes =
        new PointChanges(
            List.of(new PointChanges.Insertion(test.createRow(1), TreeNode.ROOT_ID)), List.of());
    cell.apply(
        101, new CellCommand.BeginFill(test.getMap().getCollections().getRecord(0)).encode());
    cell.apply(102, new CellCommand.Write(List.of(), changes).encode());

    cell.apply(103, new CellCommand.Fill(7, 101, List.of()).encode());

    assertThat(cell.getPoints().find(1)).isNotNull();
    assertThat(cell.getFilledImportId()).isZero();
  }

  /** Before the commit the importer can abort. After it, the import ends once there is space. */
  @ParameterizedTest
  @EnumSource(names = {"LOADING", "FILLING"})
  void importerFailsWhileNoSegmentFits(BulkImport.Stage stage) {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    SimulatedImporter importer = test.startImporter();
    test.cluster.waitUntil(() -> test.getImport().stage() == stage);
    test.servers.forEach(server -> limitFreeBytes(server.disk, 0));
    // A truncation of the log could free the 64 KiB from which a disk no longer counts as full.
    test.cluster.events.runUntil(
        () -> {
          test.servers.forEach(server -> limitFreeBytes(server.disk, 60 << 10));
          return importer.result.isDone();
        },
        SECONDS.toNanos(400));

    assertThat(importer.result).isDone();
    assertThatThrownBy(() -> test.awaitResult(importer)).hasMessageContaining("disk");

    test.servers.forEach(server -> server.disk.setCapacityBytes(1L << 40));
    importer.abort();
    test.cluster.waitUntil(() -> !test.getImport().isRunning());
    if (stage == BulkImport.Stage.LOADING) {
      test.expectedById.clear();
    }
    test.checkPoints();
    test.checkDeletion();
  }

  @Test
  void deletionOfTheCollectionEndsItsImport() {
    var test = new ImportCluster(1, 3, /* hasChurn= */ false);
    test.cluster.network.addRule(
        (_, _, type) -> type.equals("FillPage") ? SimulatedNetwork.Rule.DROP : 0,
        SECONDS.toNanos(20));
    SimulatedImporter importer = test.startImporter();
    test.cluster.waitUntil(() -> test.getImport().stage() == BulkImport.Stage.FILLING);

    test.cluster.await(() -> test.client.changeCatalog(new DeleteCollection("c")));

    assertThatThrownBy(() -> test.awaitResult(importer)).hasMessageContaining("was deleted");
    test.checkFilesAreDeleted();
  }

  @Test
  void everyMemberGetsItsRowsWithoutASnapshot() {
    var test = new ImportCluster(2, 6, /* hasChurn= */ false);
    long snapshotCount = sumCounters(test, Counter.SNAPSHOTS_INSTALLED);

    assertThat(test.awaitResult(test.startImporter())).isTrue();

    assertThat(sumCounters(test, Counter.SNAPSHOTS_INSTALLED)).isEqualTo(snapshotCount);
    test.checkPoints();
  }

  @Test
  void importWithAnotherKeyWaitsAndThenFindsPoints() {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    SimulatedImporter first = test.startImporter();
    test.cluster.waitUntil(first.begun::isDone);

    assertThat(test.awaitResult(test.startImporter(ImportOptions.create(8), test.rows))).isFalse();
    assertThat(test.awaitResult(first)).isTrue();
    test.checkPoints();
  }

  @Test
  void writeBetweenTheCountAndTheFenceEndsTheImport() {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    test.cluster.network.addRule(
        (_, _, type) -> type.equals("RecordUpdate") ? SimulatedNetwork.Rule.DROP : 0,
        SECONDS.toNanos(3));
    SimulatedImporter importer = test.startImporter();
    test.cluster.runSeconds(1);
    // The directory's leader reaches the shards that it leads without the network.
    Server directoryLeader = ReplicaFinder.findLeader(test.servers, Ids.DIRECTORY);
    Row row =
        test.rows.stream()
            .filter(
                each ->
                    ReplicaFinder.findLeader(
                            test.servers,
                            Ids.getShardGroupId(test.collection.findShardIndex(each.id())))
                        != directoryLeader)
            .findFirst()
            .orElseThrow();
    test.cluster.await(() -> test.startUpsert(row));

    assertThat(test.awaitResult(importer)).isFalse();
    assertThat(test.getImport().abortReason()).contains("not empty");
    test.expectedById.clear();
    test.expectedById.put(row.id(), row);
    test.checkPoints();
    test.checkDeletion();
  }

  @Test
  void lateDeleteDoesNotRemoveAnImportedPoint() {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    test.checkDeletion();
    test.cluster.network.addRule(
        (_, _, type) -> type.contains("Write") ? SECONDS.toNanos(100) : 0, SECONDS.toNanos(31));
    assertThatThrownBy(() -> test.cluster.await(() -> test.client.delete(new long[] {1}, null)))
        .hasMessageContaining("unknown outcome");

    assertThat(test.awaitResult(test.startImporter())).isTrue();
    test.cluster.runSeconds(110);

    test.checkPoints();
    assertThat(sumCounters(test, Counter.WRITES_STALE)).isPositive();
  }

  @Test
  void importedVersionsFollowTheWatermarksOfEarlierWrites() {
    var test = new ImportCluster(1, 3, /* hasChurn= */ false);
    test.rows.stream().limit(20).forEach(row -> test.cluster.await(() -> test.startUpsert(row)));
    test.checkDeletion();

    assertThat(test.awaitResult(test.startImporter())).isTrue();

    for (Row row : test.rows.subList(0, 20)) {
      test.cluster.await(() -> test.startUpsert(row));
      test.expectedById.put(row.id(), row);
    }
    test.checkPoints();
    test.checkDeletion();
  }

  /** Without the other follower, the commit needs it. With that one, it gets a snapshot. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followerThatMissesTheNoticeAppendsTheEntryOnlyWithItsAttachment(boolean killsOther) {
    var test = new ImportCluster(2, 3, /* hasChurn= */ false);
    long groupId = Ids.getShardGroupId(0);
    Server leader = ReplicaFinder.findLeader(test.servers, groupId);
    List<Server> followers = test.servers.stream().filter(server -> server != leader).toList();
    Replica replica = ReplicaFinder.findReplica(leader, groupId).orElseThrow();
    Server other = followers.getLast();
    test.cluster.network.addRule(
        (source, destination, type) ->
            source.equals(leader.address)
                    && !destination.equals(other.address)
                    && type.equals("AttachmentNotice")
                ? SimulatedNetwork.Rule.DROP
                : 0,
        SECONDS.toNanos(10));
    var entryIndex = new AtomicLong();
    test.cluster.network.setSendListener(
        (_, _, _) -> {
          if (entryIndex.get() == 0
              && replica.getRaft().getPersistentState().entries().stream()
                  .anyMatch(entry -> entry.attachmentId() != 0)) {
            entryIndex.set(replica.getRaft().getLastIndex());
            if (killsOther) {
              other.process.kill();
            }
          }
        });
    SimulatedImporter importer = test.startImporter();

    test.cluster.waitUntil(
        () -> entryIndex.get() > 0 && replica.getAppliedIndex() >= entryIndex.get());
    if (killsOther) {
      test.restartServer(other, other.disk);
    }

    assertThat(test.awaitResult(importer)).isTrue();
    test.checkPoints();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void cacheIsCopiedAgainAfterTheFill(boolean isCacheRead) {
    var test = new ImportCluster(2, 5, /* hasChurn= */ false);
    SimulatedImporter importer = startPartialImport(test);
    test.cluster.runSeconds(10);
    Server host =
        test.servers.stream()
            .filter(server -> ReplicaFinder.findReplica(server, Ids.FIRST_LABEL).isEmpty())
            .findFirst()
            .orElseThrow();
    Server leader = ReplicaFinder.findLeader(test.servers, Ids.DIRECTORY);
    var directory =
        (DirectoryLeader)
            ReplicaFinder.findReplica(leader, Ids.DIRECTORY).orElseThrow().getLeaderRole();
    leader.process.execute(
        () -> directory.setCaches(Ids.FIRST_LABEL, new long[] {host.getNodeId()}));
    test.cluster.waitUntil(() -> host.node.getCaches().stream().anyMatch(GroupCopy::isServing));
    GroupCopy emptyCache = host.node.getCaches().getFirst();
    importer.kill();

    assertThat(test.awaitResult(test.startImporter())).isTrue();

    if (!isCacheRead) {
      // An idle cache pulls twice per second.
      test.cluster.runSeconds(1);
      assertThat(emptyCache.isClosed()).isTrue();
    }
    // An idle cache learns of the fill with its next pull, which any read starts.
    var search = new SearchRequest(new float[3], 10_000, false, 5000);
    var reply = (SearchReply) test.cluster.await(() -> test.cluster.call(host.address, search));
    assertThat(reply.ids()).hasSize(test.expectedById.size());
    test.checkPoints();
    assertThat(emptyCache.isClosed()).isTrue();
  }

  /** {@code lostKinds} has bit 0 for a cell, bit 1 for an ID shard, and bit 2 for the directory. */
  @ParameterizedTest
  @CsvSource({
    "LOADING, 2",
    "FILLING, 1",
    "FILLING, 2",
    "FILLING, 3",
    "FILLING, 4",
    "ENDED, 1",
    "ENDED, 2",
    "ENDED, 3"
  })
  void repairLeavesTheCellsAndTheShardsWithTheSameRows(BulkImport.Stage stage, int lostKinds) {
    var test =
        new ImportCluster(
            Long.getLong("coppice.firstSeed", 0) + lostKinds, 3, /* hasChurn= */ false);
    SimulatedImporter importer = test.startImporter();
    test.cluster.waitUntil(
        () ->
            switch (stage) {
              case LOADING -> importer.sentPosition > 0;
              case FILLING ->
                  test.servers.stream()
                      .flatMap(server -> server.node.getReplicas().stream())
                      .anyMatch(
                          replica ->
                              replica.getMachine() instanceof Cell cell
                                  && cell.getFilledImportId() != 0);
              default -> importer.result.isDone();
            });
    if (stage != BulkImport.Stage.ENDED) {
      // The importer could otherwise finish between the halt and the repair.
      test.cluster.network.addRule(
          (source, _, _) -> source.equals(importer.address) ? SimulatedNetwork.Rule.DROP : 0,
          SECONDS.toNanos(20));
    }
    long[] groupIds = {
      Arrays.stream(test.getMap().getTree(test.collection.id()).findOwners(TreeNode.ROOT_ID))
          .max()
          .orElseThrow(),
      Ids.getShardGroupId(test.collection.getFirstShardIndex()),
      Ids.DIRECTORY
    };
    test.cluster.haltGroups(
        test.addresses,
        IntStream.range(0, 3)
            .filter(bit -> (lostKinds >> bit & 1) != 0)
            .mapToLong(bit -> groupIds[bit])
            .toArray());

    assertThat(test.cluster.runRepair(test.addresses).state())
        .isEqualTo(RecoveryReport.State.SUCCEEDED);
    test.cluster.waitForReadOnlyPeriod();

    assertThat(test.getImport().isRunning()).isFalse();
    assertThat(importer.result).isDone();
    assertThat(importer.result.isCompletedExceptionally())
        .isEqualTo(stage != BulkImport.Stage.ENDED);
    if (stage == BulkImport.Stage.LOADING) {
      test.expectedById.clear();
    } else if (stage == BulkImport.Stage.FILLING && (lostKinds & 2) != 0) {
      // The lost shard's rows remain as far as the cells had them.
      List<Long> foundIds =
          test.cluster.await(test::startSearchOfAllPoints).neighbors().stream()
              .map(SearchResult.Neighbor::id)
              .toList();
      test.expectedById
          .keySet()
          .removeIf(
              id ->
                  test.collection.findShardIndex(id) == test.collection.getFirstShardIndex()
                      && !foundIds.contains(id));
    }
    test.checkPoints();
    test.checkDeletion();
  }

  /** Returns an importer that has stored 100 rows, and sends no more. */
  private static SimulatedImporter startPartialImport(ImportCluster test) {
    SimulatedImporter importer = test.startImporter();
    importer.maxPosition = 100;
    test.cluster.waitUntil(() -> importer.sentPosition == 100);
    return importer;
  }

  private static long sumCounters(ImportCluster test, Counter counter) {
    return test.servers.stream()
        .mapToLong(server -> server.node.getContext().counters().get(counter))
        .sum();
  }

  private static void limitFreeBytes(InMemoryDisk disk, long maxFreeBytes) {
    if (disk.getFreeBytes() > maxFreeBytes) {
      disk.setCapacityBytes(disk.list().stream().mapToLong(disk::getSize).sum() + maxFreeBytes);
    }
  }
}
