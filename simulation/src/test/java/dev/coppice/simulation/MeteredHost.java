package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.coppice.protocol.net.NettyTransport;
import dev.coppice.protocol.runtime.Connection;
import dev.coppice.protocol.runtime.Envelope;
import dev.coppice.protocol.runtime.InputPacer;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.protocol.runtime.Workers.Lane;
import dev.coppice.raft.RaftMessage.AppendRequest;
import dev.coppice.server.loop.QueryLoops;
import dev.coppice.server.loop.QueryThread;
import dev.coppice.server.message.CellWriteMessage;
import dev.coppice.server.message.ReplicationMessage.RaftBatch;
import dev.coppice.server.message.ReplicationMessage.RaftPacket;
import dev.coppice.server.message.SnapshotMessage.ChunkReply;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A machine, or one further core of it, on which messages, handshakes and scans take CPU time, and
 * bytes take bandwidth, as the {@link NetworkCosts} of its network say.
 */
final class MeteredHost implements Transport, Workers {
  private static final long HANDSHAKE_NANOS = MICROSECONDS.toNanos(2500);
  private static final long CHUNK_NANOS = MICROSECONDS.toNanos(2500);
  private static final long SCAN_TASK_NANOS = MICROSECONDS.toNanos(100);

  /** The vectors have 16 components, and stand for vectors of 64. */
  private static final double MESSAGE_SIZE_FACTOR = 2.5;

  /** The cells have a few thousand such vectors, and stand for cells of 20 MB. */
  private static final double CHUNK_SIZE_FACTOR = 64;

  /** The CPU time for encoding or decoding, and copying, a byte of anything but a chunk. */
  private static final long BYTE_NANOS = 2;

  /** What the hosts of one run share. */
  static final class Network {
    final Map<String, MeteredHost> hostsByAddress = new HashMap<>();

    /** Multiplies every cost. With 0, a cluster is set up quickly. */
    int costFactor;

    /**
     * Nodes see the length of their turns. A large factor makes one query exceed the target delay.
     */
    boolean isTurnReported;

    long scannedVectorNanos = 50;

    /** What sending a byte of a log entry costs. {@link #costFactor} does not apply. */
    long entryByteNanos;

    final NetworkCosts costs;

    Network(NetworkCosts costs) {
      this.costs = costs;
    }
  }

  final SimulatedProcess process;
  final EventQueue events;

  private final Environment environment;
  private final Network network;
  private final SimulatedWorkers threads;
  private final Role role;
  private final Map<String, Socket> socketsByAddress = new HashMap<>();
  private final List<Runnable> output = new ArrayList<>();
  private final Queue<Socket> listenQueue = new ArrayDeque<>();
  private final InputPacer inputPacer;
  private final MeteredLink link;

  /** The cores with query loops. They also run the owner's scans; the owner has a core besides. */
  private final List<MeteredHost> cores = new ArrayList<>();

  private MeteredHost scanningCore = this;
  private int acceptedCount;
  private Listener listener;
  private long busyUntilNanos;
  private long cpuNanos;
  private long receivedCellWriteCount;
  private long lastTurnNanos;
  private long isolationEndNanos;

  MeteredHost(Environment environment, Network network, String address, Role role) {
    this(environment, network, new SimulatedProcess(environment), role);
    network.hostsByAddress.put(address, this);
  }

  private MeteredHost(
      Environment environment, Network network, SimulatedProcess process, Role role) {
    this.environment = environment;
    this.process = process;
    this.network = network;
    this.role = role;
    events = environment.events();
    threads = new SimulatedWorkers(environment, process);
    inputPacer = new InputPacer(process, process);
    link = new MeteredLink(events, network.costs.bytesPerSecond());
    process.setTurnListener(this::flushOutput);
  }

  /** Returns null if {@code loopCount} is 0. */
  QueryLoops startQueryLoops(int loopCount) {
    while (cores.size() < loopCount) {
      cores.add(new MeteredHost(environment, network, process.startSibling(), role));
    }
    List<QueryThread> queryThreads =
        cores.stream().map(core -> new QueryThread(core.process, core, core)).toList();
    return cores.isEmpty() ? null : new QueryLoops(process, this, queryThreads);
  }

  /** Holds back all messages from and to this host, as TCP does during a partition. */
  void isolateFor(long durationNanos) {
    isolationEndNanos = events.getNowNanos() + durationNanos;
  }

  long getSentBytes() {
    return link.getSentBytes();
  }

  /** Returns the number of requests and replies of {@link CellWriteMessage} that have arrived. */
  long getReceivedCellWriteCount() {
    return receivedCellWriteCount;
  }

  /** Returns the size of {@code envelope} in production, or 0 while bytes are free. */
  private long countBytes(Envelope envelope) {
    if (!network.costs.isBandwidthLimited() || network.costFactor == 0) {
      return 0;
    }
    double factor =
        envelope.message() instanceof ChunkReply ? CHUNK_SIZE_FACTOR : MESSAGE_SIZE_FACTOR;
    return (long) (factor * SimulatedNetwork.CODEC.encode(envelope).length);
  }

  private MeteredHost chooseReader() {
    return cores.isEmpty() ? this : cores.get(acceptedCount++ % cores.size());
  }

  private void flushOutput() {
    lastTurnNanos = getBusyNanos();
    output.forEach(Runnable::run);
    output.clear();
  }

  /** Clients have as much CPU as they need. */
  private void chargeCpu(long costNanos) {
    chargeUnscaledCpu(role == Role.NODE ? costNanos * network.costFactor : 0);
  }

  private void chargeUnscaledCpu(long nanos) {
    cpuNanos += nanos;
    busyUntilNanos = Math.max(busyUntilNanos, events.getNowNanos()) + nanos;
    process.pauseThread(getBusyNanos());
  }

  private long getBusyNanos() {
    return Math.max(0, busyUntilNanos - events.getNowNanos());
  }

  @Override
  public void setListener(Listener listener) {
    this.listener = listener;
  }

  private void acceptConnections() {
    for (int count = 0;
        count < NettyTransport.MAX_ACCEPT_COUNT_PER_TURN && !listenQueue.isEmpty();
        count++) {
      chargeCpu(HANDSHAKE_NANOS);
      Socket socket = listenQueue.remove();
      socket.isAccepted = true;
      socket.read();
    }
    if (!listenQueue.isEmpty()) {
      process.execute(this::acceptConnections);
    }
  }

  @Override
  public long getLastTurnNanos() {
    return network.isTurnReported ? lastTurnNanos : 0;
  }

  @Override
  public long getInputDelayNanos() {
    return inputPacer.getDelayNanos();
  }

  @Override
  public void setInputSuspended(boolean isSuspended) {
    inputPacer.setSuspended(isSuspended);
  }

  @Override
  public Connection getConnection(String address) {
    return socketsByAddress.computeIfAbsent(
        address,
        _ -> {
          var socket = new Socket();
          socket.peer = network.hostsByAddress.get(address).chooseReader().new Socket();
          socket.peer.peer = socket;
          socket.isAccepted = true;
          socket.peer.isOpen = true;
          return socket;
        });
  }

  @Override
  public <T> void submit(Lane lane, Supplier<T> work, Consumer<T> onDone) {
    if (lane == Lane.LOG && network.costs.syncNanos() > 0) {
      chargeCpu(network.costs.syncNanos());
    }
    if (lane != Lane.SCAN && lane != Lane.LONG_SCAN) {
      threads.submit(lane, work, onDone);
      return;
    }
    if (!cores.isEmpty()) {
      MeteredHost core =
          Collections.min(cores, Comparator.comparingLong(other -> other.busyUntilNanos));
      core.process.execute(
          () -> {
            scanningCore = core;
            T result = work.get();
            events.schedule(
                core.getBusyNanos(), () -> process.deliver(() -> onDone.accept(result)));
          });
      return;
    }
    process.defer(
        () -> {
          T result = work.get();
          process.execute(() -> onDone.accept(result));
        });
  }

  @Override
  public int getParallelism(Lane lane) {
    return lane == Lane.SCAN ? getCoreCount() : 1;
  }

  @Override
  public int getCoreCount() {
    return Math.max(1, cores.size());
  }

  @Override
  public long getProcessCpuNanos() {
    return getLoopBusyNanos() + cores.stream().mapToLong(MeteredHost::getLoopBusyNanos).sum();
  }

  @Override
  public long getLoopBusyNanos() {
    return cpuNanos - getBusyNanos();
  }

  @Override
  public long readWorkClockNanos(long vectorCount) {
    scanningCore.chargeCpu(
        vectorCount == 0 ? 0 : SCAN_TASK_NANOS + vectorCount * network.scannedVectorNanos);
    return scanningCore.cpuNanos;
  }

  private record Packet(Envelope envelope, long byteCount) {}

  /** One end of an ordered connection, which opens with its first message. */
  private final class Socket implements Connection, InputPacer.Source {
    Socket peer;
    final List<Packet> input = new ArrayList<>();
    final MeteredLink.Flow flow = link.new Flow();
    boolean isOpen;
    boolean isAccepted;
    boolean isPaused;
    long lastArrivalNanos;
    long lastWriteNanos;

    MeteredHost getHost() {
      return MeteredHost.this;
    }

    @Override
    public Role getRole() {
      return peer.getHost().role;
    }

    @Override
    public void send(Envelope envelope) {
      long nowNanos = events.getNowNanos();
      boolean isFirst = !isOpen;
      isOpen = true;
      var packet = new Packet(envelope, countBytes(envelope));
      chargeCpu(
          getCostNanos(packet)
              + (lastWriteNanos == nowNanos ? 0 : network.costs.socketCallNanos())
              + (isFirst ? HANDSHAKE_NANOS : 0));
      if (network.entryByteNanos > 0 && envelope.message() instanceof RaftBatch batch) {
        chargeUnscaledCpu(network.entryByteNanos * countEntryBytes(batch));
      }
      lastWriteNanos = nowNanos;
      Runnable transmit = () -> transmit(packet, isFirst);
      boolean usesLink = network.costs.isBandwidthLimited() && role == Role.NODE;
      output.add(usesLink ? () -> flow.send(packet.byteCount(), transmit) : transmit);
    }

    @Override
    public long getUnsentBytes() {
      return flow.getUnsentBytes();
    }

    private void transmit(Packet packet, boolean isFirst) {
      long nowNanos = events.getNowNanos();
      // A handshake adds two round trips.
      long delayNanos =
          Math.max(getBusyNanos(), link.getBusyNanos())
              + network.costs.latencyNanos() * (isFirst ? 5 : 1);
      long departureNanos =
          Math.max(nowNanos, Math.max(isolationEndNanos, peer.getHost().isolationEndNanos));
      lastArrivalNanos = Math.max(lastArrivalNanos, departureNanos + delayNanos);
      events.scheduleOn(
          peer.getHost().events, lastArrivalNanos - nowNanos, () -> peer.receive(packet, isFirst));
    }

    void receive(Packet packet, boolean isFirst) {
      input.add(packet);
      if (isFirst && listenQueue.add(this) && listenQueue.size() == 1) {
        process.execute(MeteredHost.this::acceptConnections);
      } else if (input.size() == 1) {
        process.deliver(this::read);
      }
    }

    void read() {
      if (!isAccepted || isPaused || input.isEmpty()) {
        return;
      }
      chargeCpu(network.costs.socketCallNanos());
      for (Packet packet : input) {
        chargeCpu(getCostNanos(packet));
        receivedCellWriteCount += packet.envelope().message() instanceof CellWriteMessage ? 1 : 0;
        listener.onEnvelope(this, packet.envelope());
      }
      input.clear();
      if (getRole() != Role.NODE) {
        inputPacer.recordRead(this);
      }
    }

    @Override
    public void setPaused(boolean isPaused) {
      this.isPaused = isPaused;
      process.execute(this::read);
    }
  }

  private static long countEntryBytes(RaftBatch batch) {
    return batch.packets().stream()
        .map(RaftPacket::message)
        .filter(AppendRequest.class::isInstance)
        .flatMap(message -> ((AppendRequest) message).entries().stream())
        .mapToLong(entry -> entry.command().length)
        .sum();
  }

  private long getCostNanos(Packet packet) {
    return packet.envelope().message() instanceof ChunkReply
        ? CHUNK_NANOS
        : network.costs.messageNanos() + BYTE_NANOS * packet.byteCount();
  }
}
