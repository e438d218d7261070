package dev.coppice.server.query;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.client.ClientCore;
import dev.coppice.client.Query;
import dev.coppice.client.SearchResult;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.ClusterSettings;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Fact;
import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.cluster.Fact.Placement;
import dev.coppice.protocol.cluster.Fact.Region;
import dev.coppice.protocol.cluster.NodeState;
import dev.coppice.protocol.message.ClientMessage.ErrorReply;
import dev.coppice.protocol.message.ClientMessage.OkReply;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.MapMessage.MapCursor;
import dev.coppice.protocol.message.MapMessage.MapPage;
import dev.coppice.protocol.message.MapMessage.MapPageRequest;
import dev.coppice.protocol.message.MapMessage.SyncReply;
import dev.coppice.protocol.message.MapMessage.SyncRequest;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.SearchMessage.BusyReply;
import dev.coppice.protocol.message.SearchMessage.SearchReply;
import dev.coppice.protocol.message.SearchMessage.SearchRequest;
import dev.coppice.protocol.message.SearchMessage.WideQueryReply;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.ManualScheduler;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.server.message.CellWriteMessage.QuorumProbe;
import dev.coppice.server.message.Departure;
import dev.coppice.server.message.DepartureCursor;
import dev.coppice.server.message.ScanMessage.CellOutcome;
import dev.coppice.server.message.ScanMessage.ScanReply;
import dev.coppice.server.message.ScanMessage.ScanRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A real client in virtual time, and nodes that answer it as the test sets them up. Cell {@code c}
 * owns the one-dimensional vectors near {@code c} and is on the nodes {@code 3c} to {@code 3c + 2}.
 */
final class ScriptedCluster implements Transport {
  static final int CONNECT_MILLIS = 8;

  final ManualScheduler scheduler = new ManualScheduler();
  final ClusterMap map = new ClusterMap(1, new ClusterSettings(1, 1, 1000, true));
  final List<ScriptedNode> nodes = new ArrayList<>();
  boolean isQueryWide;

  /** The nodes wait for this cell as long as a search allows, and then report it as unavailable. */
  int lostCell = -1;

  /** The distance of the one neighbor that each scan finds. */
  double scanSquaredDistance = 1e9;

  /** The CPU time that a node reports for each scan request. */
  long scanNanos = 1;

  /** The nodes report all cells as pruned, unless a request has only one. */
  boolean prunesLargeRequests;

  /** If positive, each cell takes this long, and a node with a long queue refuses scans. */
  long cellScanNanos;

  private final ClientCore client;
  private @Nullable Listener listener;

  ScriptedCluster(int cellCount) {
    this(cellCount, /* sharesNodes= */ false);
  }

  /** With {@code sharesNodes}, all cells are on the first three nodes. */
  ScriptedCluster(int cellCount, boolean sharesNodes) {
    var records = new ArrayList<NodeRecord>();
    for (int index = 0; index < 3 * cellCount; index++) {
      nodes.add(new ScriptedNode());
      records.add(new NodeRecord(index + 1, 1, String.valueOf(index), "", "", NodeState.UP));
    }
    map.publishFacts(records);
    float[] centers = new float[cellCount];
    for (int cell = 0; cell < cellCount; cell++) {
      centers[cell] = cell;
    }
    var division = new Division.NearestCenter(centers, cellCount);
    map.publishFacts(List.of(new Region(new TreeNode(TreeNode.ROOT_ID, 1, 1, division, 1))));
    var cellFacts = new ArrayList<Fact>();
    for (long label = 1; label <= cellCount; label++) {
      long[] voters =
          sharesNodes
              ? new long[] {1, 2, 3}
              : LongStream.rangeClosed(3 * label - 2, 3 * label).toArray();
      cellFacts.add(new Region(TreeNode.createLeaf(label, label)));
      cellFacts.add(new Placement(label, 1, voters, new long[0]));
    }
    map.publishFacts(cellFacts);
    var connecting = ClientCore.connect(scheduler, this, List.of("0"), Duration.ofSeconds(10));
    scheduler.advanceMillis(100);
    client = connecting.resultNow();
  }

  CompletableFuture<SearchResult> search(int cell) {
    return search(cell, 1);
  }

  /** The nodes report a query with {@code k} above 1 as expensive. */
  CompletableFuture<SearchResult> search(int cell, int k) {
    return client.search(Query.create(new float[] {cell}, k));
  }

  /** Sends {@code count} queries to {@code cell}, one per millisecond. */
  List<CompletableFuture<SearchResult>> searchRepeatedly(int cell, int count) {
    var results = new ArrayList<CompletableFuture<SearchResult>>();
    while (results.size() < count) {
      results.add(search(cell));
      scheduler.advanceMillis(1);
    }
    return results;
  }

  int countSearchRequests() {
    return nodes.stream().mapToInt(node -> node.searchCount).sum();
  }

  long countConnections() {
    return nodes.stream().filter(node -> node.openNanos > 0).count();
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  @Override
  public Connection getConnection(String address) {
    return nodes.get(Integer.parseInt(address));
  }

  final class ScriptedNode implements Connection {
    int latencyMillis = 1;

    /** The value of the departure counter. */
    long departureValue;

    /** If positive, a request needs a cursor of at least this value to get all departures. */
    long departureHorizon;

    /** The node has no cursors, like release 0.6.0. */
    boolean hasTimedDepartures;

    @Nullable ScanRequest lastScanRequest;

    List<Departure> departures = List.of();
    int loadMicros = 100;
    boolean isOverloaded;
    boolean isReplicaUnready;
    boolean isPaused;
    boolean ignoresSearches;
    boolean ignoresScans;
    int searchCount;
    int syncCount;
    int scanRequestCount;
    int demandCount;
    int pauseMicros;
    final LongArrayList scannedLabels = new LongArrayList();
    @Nullable ErrorCode scanError;
    boolean redirectsScans;
    private long openNanos;
    private long queueEndNanos;

    @Override
    public void send(Envelope envelope) {
      if (openNanos == 0) {
        openNanos = scheduler.nanoTime() + MILLISECONDS.toNanos(CONNECT_MILLIS);
      }
      if (envelope.message() instanceof SearchRequest search && search.vector()[0] == lostCell) {
        var error =
            new Envelope(
                envelope.requestId(),
                true,
                0,
                loadMicros,
                new ErrorReply(ErrorCode.UNAVAILABLE, ""));
        scheduler.schedule(
            MILLISECONDS.toNanos(search.cellTimeoutMillis()),
            () -> requireNonNull(listener).onEnvelope(this, error));
        return;
      }
      var reply =
          new Envelope(envelope.requestId(), true, 0, loadMicros, answer(envelope.message()));

      boolean isIgnored =
          (ignoresSearches && envelope.message() instanceof SearchRequest)
              || (ignoresScans && envelope.message() instanceof ScanRequest);
      if (!isPaused && !isIgnored) {
        scheduler.schedule(
            Math.max(
                    0,
                    (reply.message() instanceof ScanReply
                            ? Math.max(openNanos, queueEndNanos)
                            : openNanos)
                        - scheduler.nanoTime())
                + MILLISECONDS.toNanos(latencyMillis),
            () -> requireNonNull(listener).onEnvelope(this, reply));
      }
    }

    Message answer(Message request) {
      return switch (request) {
        case MapPageRequest _ -> new MapPage(map.createDelta(0), null);
        case SyncRequest sync -> {
          syncCount++;
          yield new SyncReply(map.createDelta(sync.sinceVersion()), MapCursor.NONE);
        }
        case SearchRequest search -> {
          searchCount++;
          if (isReplicaUnready) {
            yield new BusyReply(0, /* isReplicaUnready= */ true);
          }
          if (isQueryWide && !search.isWide()) {
            yield new WideQueryReply();
          }
          demandCount += search.demandCount();
          yield isOverloaded ? new BusyReply(500_000) : createReply(search);
        }
        case QuorumProbe _ -> scanError == null ? new OkReply() : new ErrorReply(scanError, "");
        case ScanRequest _ when redirectsScans -> new RedirectReply(0, null);
        case ScanRequest _
            when queueEndNanos - scheduler.nanoTime() > Limits.MAX_SCAN_DELAY_NANOS ->
            new ErrorReply(ErrorCode.OVERLOADED, "");
        case ScanRequest scan -> {
          long workNanos = scan.labels().length * cellScanNanos;
          queueEndNanos = Math.max(queueEndNanos, scheduler.nanoTime()) + workNanos;
          scanRequestCount++;
          lastScanRequest = scan;
          scannedLabels.addAll(LongArrayList.wrap(scan.labels()));
          var error = scanError == null ? null : new ErrorReply(scanError, "");
          long[] ids = error == null ? new long[] {scan.labels()[0]} : new long[0];
          yield new ScanReply(
              LongStream.of(scan.labels())
                  .mapToObj(label -> new CellOutcome(label, new long[] {label}, error))
                  .toList(),
              ids,
              LongStream.of(ids).mapToDouble(_ -> scanSquaredDistance).toArray(),
              departures,
              /* coveredNanos= */ 0,
              1,
              scanNanos + workNanos,
              0,
              hasTimedDepartures ? null : new DepartureCursor(1, departureValue),
              !hasTimedDepartures && hasAllDepartures(scan),
              List.of(),
              List.of(),
              new int[0],
              prunesLargeRequests && scan.labels().length > 1 ? scan.labels().length : 0);
        }
        default -> new OkReply();
      };
    }

    private boolean hasAllDepartures(ScanRequest scan) {
      DepartureCursor cursor = requireNonNull(scan.window()).nodeCursor();
      return departureHorizon <= (cursor == null ? 0 : cursor.value());
    }

    private SearchReply createReply(SearchRequest search) {
      long label = map.getTree(CollectionSpec.DEFAULT_ID).findLeaf(search.vector()).owner();
      long placementVersion = map.getCopiesVersion(label);
      return new SearchReply(
          new long[0],
          new double[0],
          new long[0],
          0,
          1,
          1,
          0,
          map.getVersion(),
          label,
          placementVersion,
          pauseMicros,
          pauseMicros > 0 ? 2 : 0,
          pauseMicros > 0,
          search.k() > 1 ? 1 : 0,
          List.of(),
          List.of(),
          false);
    }

    @Override
    public Role getRole() {
      return Role.NODE;
    }
  }
}
