package dev.coppice.server.write.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Scheduler;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The client writes of a node, from their arrival until their reply. Clients take turns, and each
 * has a window of bytes in progress, so a flood waits here and does not delay other clients. A
 * write that cannot wait is refused with {@code OVERLOADED}. Blocked writes have a second window,
 * so that they do not delay their client's other writes.
 *
 * <p>Small and large writes have a lane each, with its own turns and windows, so that a bulk load
 * delays no small write. All waiting writes share one limit on their size.
 */
public final class WriteQueue {
  /** The most rows of a small write. A larger one amortizes its own messages. */
  public static final int MAX_SMALL_ROW_COUNT = 8;

  private static final long MIN_CLIENT_WINDOW_BYTES = 1 << 20;
  private static final int CLIENT_WINDOW_DIVISOR = 64;

  /** What a request takes on the heap apart from its ids and vectors. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  /** The window of a lane is this many windows of a client; twice as much may wait in all. */
  private static final int CLIENT_WINDOW_COUNT = 8;

  /** Half of the time after which a client repeats an attempt. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(2);

  /** The times at which waiting writes start. */
  interface Ticks {
    /** Records the arrival of a small write, and returns whether it starts at the next tick. */
    boolean shouldWaitForTick(int timeoutMillis);

    /** Runs {@code startWrites} at the next tick. */
    void scheduleWrites(Runnable startWrites);
  }

  private static final class Lane {
    final Map<String, Client> clientsById = new LinkedHashMap<>();

    /** The clients with a waiting write and room in their window, in the order of their turns. */
    final SequencedSet<Client> readyClients = new LinkedHashSet<>();

    long waitingBytes;
    long startedBytes;
    long blockedBytes;
  }

  private static final class Client {
    final Deque<QueuedWrite> waitingWrites = new ArrayDeque<>();
    long waitingBytes;
    long startedBytes;
    long blockedBytes;
  }

  private final Scheduler scheduler;
  private final Ticks ticks;
  private final long clientWindowBytes;
  private final Predicate<WriteRequest> tryAdmitRows;
  private final Consumer<Request> handler;
  private final Lane smallLane = new Lane();
  private final Lane largeLane = new Lane();
  private boolean isPollScheduled;

  /** {@code handler} starts a write, and must answer it. */
  public WriteQueue(
      NodeContext context, WritePacer pacer, AdmissionBudget budget, Consumer<Request> handler) {
    this(
        context.scheduler(),
        Math.max(
            MIN_CLIENT_WINDOW_BYTES, context.tuning().writeMemoryBytes() / CLIENT_WINDOW_DIVISOR),
        pacer,
        budget::tryAdmitClientWrite,
        handler);
  }

  WriteQueue(
      Scheduler scheduler,
      long clientWindowBytes,
      Ticks ticks,
      Predicate<WriteRequest> tryAdmitRows,
      Consumer<Request> handler) {
    this.scheduler = scheduler;
    this.ticks = ticks;
    this.clientWindowBytes = clientWindowBytes;
    this.tryAdmitRows = tryAdmitRows;
    this.handler = handler;
  }

  public static boolean isSmall(WriteRequest message) {
    return message.ids().length <= MAX_SMALL_ROW_COUNT;
  }

  /** Queues {@code request}, whose message is {@code message}, or refuses it. */
  public void addWrite(WriteRequest message, Request request) {
    boolean waitsForTick = isSmall(message) && ticks.shouldWaitForTick(message.timeoutMillis());
    Lane lane = isSmall(message) ? smallLane : largeLane;
    Client client = lane.clientsById.computeIfAbsent(message.clientId(), _ -> new Client());
    var write = new QueuedWrite(lane, client, message, request);
    client.waitingWrites.add(write);
    write.chargeWaiting(write.byteCount);
    updateClient(write);
    while (getWaitingBytes() > 2 * CLIENT_WINDOW_COUNT * clientWindowBytes + write.byteCount) {
      refuseWrite(findLargestClient().waitingWrites.removeLast());
    }
    if (!waitsForTick) {
      startWrites(lane);
    }
    schedulePoll();
  }

  private long getWaitingBytes() {
    return smallLane.waitingBytes + largeLane.waitingBytes;
  }

  /** Starts as many writes as the windows and {@code tryAdmitRows} allow. */
  private void startWrites(Lane lane) {
    while (!lane.readyClients.isEmpty()
        && lane.startedBytes < CLIENT_WINDOW_COUNT * clientWindowBytes
        && tryAdmitRows.test(lane.readyClients.getFirst().waitingWrites.element().message)) {
      QueuedWrite write = lane.readyClients.removeFirst().waitingWrites.remove();
      write.chargeWaiting(-write.byteCount);
      write.chargeWindow(write.byteCount);
      write.deductWaitFromTimeout();
      updateClient(write);
      handler.accept(write);
    }
  }

  /** Returns the client with the most waiting bytes in the lane that has more. */
  private Client findLargestClient() {
    Lane lane = smallLane.waitingBytes > largeLane.waitingBytes ? smallLane : largeLane;
    return Collections.max(
        lane.clientsById.values(), Comparator.comparingLong(client -> client.waitingBytes));
  }

  private void updateClient(QueuedWrite write) {
    Client client = write.client;
    Lane lane = write.lane;
    if (!client.waitingWrites.isEmpty() && client.startedBytes < clientWindowBytes) {
      lane.readyClients.add(client);
    } else {
      lane.readyClients.remove(client);
      if (client.waitingWrites.isEmpty() && client.startedBytes + client.blockedBytes == 0) {
        lane.clientsById.remove(write.message.clientId());
      }
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled && getWaitingBytes() > 0) {
      isPollScheduled = true;
      ticks.scheduleWrites(this::poll);
    }
  }

  private void poll() {
    isPollScheduled = false;
    pollLane(smallLane);
    pollLane(largeLane);
    schedulePoll();
  }

  private void pollLane(Lane lane) {
    startWrites(lane);
    if (lane.waitingBytes == 0) {
      return;
    }
    long nowNanos = scheduler.nanoTime();
    for (Client client : List.copyOf(lane.clientsById.values())) {
      while (!client.waitingWrites.isEmpty()
          && client.waitingWrites.element().isExpired(nowNanos)) {
        refuseWrite(client.waitingWrites.remove());
      }
    }
  }

  private void refuseWrite(QueuedWrite write) {
    write.chargeWaiting(-write.byteCount);
    updateClient(write);
    write.request.replyError(
        ErrorCode.OVERLOADED,
        "writes arrive faster than the node stores them (waitingBytes=%d, startedBytes=%d)"
            .formatted(getWaitingBytes(), write.lane.startedBytes));
  }

  /** A request whose reply frees its share of the windows. */
  private final class QueuedWrite implements QueuedRequest {
    final Lane lane;
    final Client client;
    final Request request;
    final long byteCount;
    final long arrivalNanos = scheduler.nanoTime();
    WriteRequest message;
    boolean isBlocked;

    QueuedWrite(Lane lane, Client client, WriteRequest message, Request request) {
      this.lane = lane;
      this.client = client;
      this.message = message;
      this.request = request;
      byteCount =
          REQUEST_OVERHEAD_BYTES
              + (long) Long.BYTES * message.ids().length
              + (long) Float.BYTES * message.vectors().length
              + Limits.countBytes(message.payloads());
    }

    boolean isExpired(long nowNanos) {
      return nowNanos - arrivalNanos
          > Math.min(MAX_WAIT_NANOS, MILLISECONDS.toNanos(message.timeoutMillis()) / 2);
    }

    void deductWaitFromTimeout() {
      long waitMillis = NANOSECONDS.toMillis(scheduler.nanoTime() - arrivalNanos);
      message = message.withTimeoutMillis((int) Math.max(1, message.timeoutMillis() - waitMillis));
    }

    @Override
    public long getArrivalNanos() {
      return arrivalNanos;
    }

    @Override
    public boolean tryMarkBlocked() {
      if (!isBlocked
          && client.blockedBytes < clientWindowBytes
          && lane.blockedBytes < CLIENT_WINDOW_COUNT * clientWindowBytes) {
        chargeWindow(-byteCount);
        isBlocked = true;
        chargeWindow(byteCount);
        updateClient(this);
      }
      return isBlocked || lane.waitingBytes == 0;
    }

    private void chargeWaiting(long addedBytes) {
      lane.waitingBytes += addedBytes;
      client.waitingBytes += addedBytes;
    }

    private void chargeWindow(long addedBytes) {
      if (isBlocked) {
        lane.blockedBytes += addedBytes;
        client.blockedBytes += addedBytes;
      } else {
        lane.startedBytes += addedBytes;
        client.startedBytes += addedBytes;
      }
    }

    @Override
    public Message getMessage() {
      return message;
    }

    @Override
    public Role getRole() {
      return request.getRole();
    }

    @Override
    public boolean isLocal() {
      return request.isLocal();
    }

    @Override
    public void reply(Message reply) {
      chargeWindow(-byteCount);
      updateClient(this);
      request.reply(reply);
    }
  }
}
