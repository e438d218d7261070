package dev.coppice.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.SearchResult.Neighbor;
import dev.coppice.client.WriteException;
import dev.coppice.index.Row;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.Message;
import dev.coppice.raft.RaftMessage;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.storage.InMemoryDisk;
import dev.coppice.simulation.ManualCluster.Server;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Injects a fault at a message of each step of an import by files, and others at random afterwards,
 * while one client searches and another writes. {@code -Dcoppice.seedCount=N} runs N seeds.
 */
final class ImportCrashTest {
  private enum Fault {
    KILL_SENDER,
    CUT_POWER_OF_RECEIVER,
    KILL_IMPORTER,
    PAUSE_SENDER,
    ERASE_RECEIVER,
    KILL_ALL,
    DROP_MESSAGES,
    ISOLATE_SENDER,
    RESTORE_RECEIVER
  }

  private static final String ATTACHED_ENTRY = "an entry with an attachment";

  private static final List<String> STEPS =
      List.of(
          "ImportControl",
          "RecordUpdate",
          "ImportChunk",
          "ImportProgress",
          "AttachmentNotice",
          "AttachmentRequest",
          "ChunkReply",
          ATTACHED_ENTRY,
          "FillRequest",
          "FillPull",
          "FillPage",
          "RecordCommitted",
          "ImportStatus");

  private final Set<Neighbor> foundPoints = new HashSet<>();
  private final Set<Long> writtenIds = new HashSet<>();
  private final List<Row> unknownRows = new ArrayList<>();
  private final Deque<Runnable> dueFaults = new ArrayDeque<>();
  private ImportCluster test;
  private ManualCluster cluster;
  private SimulatedImporter importer;
  private int remainingMessageCount;
  private int faultCount;

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("coppice.firstSeed", 0);
    return LongStream.range(
        firstSeed, firstSeed + Integer.getInteger("coppice.seedCount", STEPS.size()));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void importStoresTheLastRowOfEachId(long seed) {
    test = new ImportCluster(seed, seed % 4 < 2 ? 5 : 6, /* hasChurn= */ seed % 5 == 0);
    cluster = test.cluster;
    armFault(
        STEPS.get((int) (seed % STEPS.size())),
        Fault.values()[(int) (seed % Fault.values().length)]);
    importer = test.startImporter();
    CompletableFuture<?> search = completedFuture(true);
    CompletableFuture<?> write = completedFuture(true);
    long deadlineNanos = cluster.events.getNowNanos() + SECONDS.toNanos(300);
    while (!importer.result.isDone() && cluster.events.getNowNanos() < deadlineNanos) {
      cluster.events.runUntil(
          () -> !dueFaults.isEmpty() || importer.result.isDone(), MILLISECONDS.toNanos(100));
      while (!dueFaults.isEmpty()) {
        dueFaults.remove().run();
      }
      search = search.isDone() ? startSearch(search) : search;
      write = write.isDone() && importer.begun.getNow(false) ? startWrite() : write;
    }
    cluster.network.setSendListener((_, _, _) -> {});

    // A restarted importer may find that the cluster has finished the import.
    assertThat(test.awaitResult(importer) || !test.getImport().isAborted()).isTrue();
    assertThat(faultCount).isPositive();
    cluster.waitUntil(search::isDone);
    search.join();
    cluster.waitUntil(write::isDone);
    if (test.servers.stream().allMatch(server -> server.node.isRecovered())) {
      test.powerCycleAll();
    }
    cluster.waitUntilRecovered(test.servers);
    for (Row row : unknownRows) {
      cluster.await(() -> test.startUpsert(row));
      test.expectedById.put(row.id(), row);
    }
    test.checkPoints();
    test.checkDeletion();
  }

  /** A search finds only last rows, and all that an earlier search has found. */
  private CompletableFuture<?> startSearch(CompletableFuture<?> previous) {
    previous.join();
    return cluster
        .startRequest(test::startSearchOfAllPoints)
        .handle(
            (result, failure) -> {
              if (failure == null) {
                List<Neighbor> points =
                    result.neighbors().stream()
                        .filter(point -> !writtenIds.contains(point.id()))
                        .toList();
                foundPoints.removeIf(point -> writtenIds.contains(point.id()));
                assertThat(points)
                    .doesNotHaveDuplicates()
                    .containsAll(foundPoints)
                    .allMatch(
                        point ->
                            point.equals(
                                ImportCluster.createNeighbor(test.expectedById.get(point.id()))));
                foundPoints.addAll(points);
              }
              return true;
            });
  }

  /** An acknowledged write follows the import. One with an unknown outcome is repeated later. */
  private CompletableFuture<?> startWrite() {
    Row row = test.createRow(test.random.nextInt(8));
    writtenIds.add(row.id());
    return cluster
        .startRequest(() -> test.startUpsert(row))
        .handle(
            (_, failure) -> {
              if (failure == null) {
                test.expectedById.put(row.id(), row);
              } else if (((WriteException) CoppiceException.unwrapFailure(failure))
                      .getUnknownIds()
                      .length
                  > 0) {
                unknownRows.add(row);
              }
              return true;
            });
  }

  private void armFault(String step, Fault fault) {
    remainingMessageCount =
        faultCount == 0 ? test.random.nextInt(1, 4) : test.random.nextInt(1, 12);
    cluster.network.setSendListener(
        (source, destination, envelope) -> {
          if (isOfStep(envelope.message(), step) && --remainingMessageCount == 0) {
            dueFaults.add(() -> injectFault(fault, step, source, destination));
          }
        });
  }

  private static boolean isOfStep(Message message, String step) {
    return (message instanceof RaftBatch batch && step.equals(ATTACHED_ENTRY))
        ? batch.packets().stream()
            .anyMatch(
                packet ->
                    packet.message() instanceof RaftMessage.AppendRequest append
                        && append.entries().stream().anyMatch(entry -> entry.attachmentId() != 0))
        : message.getClass().getSimpleName().equals(step);
  }

  private void injectFault(Fault fault, String step, String source, String destination) {
    faultCount++;
    Server sender = findServer(source, destination);
    Server receiver = findServer(destination, source);
    // The restart rule makes a group wait if it loses a disk while other voters are recovering.
    boolean isStable = test.servers.stream().allMatch(server -> server.node.isRecovered());
    switch (isStable ? fault : Fault.KILL_IMPORTER) {
      case KILL_SENDER -> {
        sender.kill();
        restartLater(sender, sender.disk);
      }
      case CUT_POWER_OF_RECEIVER -> {
        receiver.process.kill();
        receiver.disk.crash(test.random);
        restartLater(receiver, receiver.disk);
      }
      case ERASE_RECEIVER -> {
        receiver.kill();
        restartLater(receiver, new InMemoryDisk());
      }
      case RESTORE_RECEIVER -> {
        InMemoryDisk oldDisk = receiver.disk.copy();
        cluster.events.runFor(MILLISECONDS.toNanos(test.random.nextInt(1000)));
        receiver.kill();
        restartLater(receiver, oldDisk);
      }
      case ISOLATE_SENDER ->
          cluster.network.addRule(
              (from, to, _) ->
                  from.equals(sender.address) || to.equals(sender.address)
                      ? SimulatedNetwork.Rule.DROP
                      : 0,
              MILLISECONDS.toNanos(test.random.nextInt(500, 8000)));
      case KILL_IMPORTER -> {
        importer.kill();
        cluster.events.runFor(
            MILLISECONDS.toNanos((long) test.random.nextInt(2) * test.random.nextInt(3000)));
        importer = test.startImporter();
      }
      case PAUSE_SENDER ->
          sender.process.pause(MILLISECONDS.toNanos(test.random.nextInt(500, 8000)));
      case KILL_ALL -> {
        test.servers.forEach(Server::kill);
        List.copyOf(test.servers).forEach(server -> test.restartServer(server, server.disk));
      }
      case DROP_MESSAGES ->
          cluster.network.addRule(
              (_, _, type) ->
                  (type.equals(step) || type.startsWith("Attachment")) && test.random.nextBoolean()
                      ? SimulatedNetwork.Rule.DROP
                      : 0,
              SECONDS.toNanos(8));
    }
    if (faultCount < 4) {
      armFault(
          STEPS.get(test.random.nextInt(STEPS.size())),
          Fault.values()[test.random.nextInt(Fault.values().length)]);
    }
  }

  private void restartLater(Server server, InMemoryDisk disk) {
    cluster.events.runFor(
        MILLISECONDS.toNanos((long) test.random.nextInt(2) * test.random.nextInt(8000)));
    test.restartServer(server, disk);
  }

  /** Returns the node at {@code address} or, if that is a client's, at {@code otherAddress}. */
  private Server findServer(String address, String otherAddress) {
    int index = test.addresses.indexOf(address);
    return test.servers.get(index >= 0 ? index : test.addresses.indexOf(otherAddress));
  }
}
