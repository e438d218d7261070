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
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The client writes of a node, from their arrival until their reply. Clients take turns, and each
 * has a window of bytes in progress, so a flood waits here and does not delay other clients. A
 * write that cannot wait is refused with {@code OVERLOADED}. Blocked writes have a second window,
 * so that they do not delay their client's other writes.
 */
public final class WriteQueue {
  /** What a request takes on the heap apart from its ids and vectors. */
  private static final int REQUEST_OVERHEAD_BYTES = 1024;

  /** The window of the node is this many windows of a client; twice as much may wait. */
  private static final int CLIENT_WINDOW_COUNT = 8;

  /** Half of the time after which a client repeats an attempt. */
  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(2);

  private static final class Client {
    final Deque<QueuedWrite> waitingWrites = new ArrayDeque<>();
    long startedBytes;
    long blockedBytes;
  }

  private final Scheduler scheduler;
  private final Executor nextTick;
  private final long clientWindowBytes;
  private final Predicate<WriteRequest> tryAdmitRows;
  private final Consumer<Request> handler;
  private final Map<String, Client> clientsById = new LinkedHashMap<>();

  /** The clients with a waiting write and room in their window, in the order of their turns. */
  private final SequencedSet<Client> readyClients = new LinkedHashSet<>();

  private long waitingBytes;
  private long startedBytes;
  private long blockedBytes;
  private boolean isPollScheduled;

  /**
   * @param nextTick runs a task at the next tick at which waiting writes start
   * @param tryAdmitRows decides whether a write with that many rows may start now
   * @param handler starts a write, and must answer it
   */
  public WriteQueue(
      Scheduler scheduler,
      long clientWindowBytes,
      Executor nextTick,
      Predicate<WriteRequest> tryAdmitRows,
      Consumer<Request> handler) {
    this.scheduler = scheduler;
    this.nextTick = nextTick;
    this.clientWindowBytes = clientWindowBytes;
    this.tryAdmitRows = tryAdmitRows;
    this.handler = handler;
  }

  /** Queues {@code request}, whose message is {@code message}, or refuses it. */
  public void add(WriteRequest message, Request request) {
    Client client = clientsById.computeIfAbsent(message.clientId(), _ -> new Client());
    var write = new QueuedWrite(client, message, request);
    client.waitingWrites.add(write);
    waitingBytes += write.byteCount;
    updateClient(write);
    while (waitingBytes > 2 * CLIENT_WINDOW_COUNT * clientWindowBytes + write.byteCount) {
      refuseWrite(findLongestQueue().removeLast());
    }
    schedulePoll();
  }

  /** Starts as many writes as the windows and {@code tryAdmitRows} allow. */
  public void startWrites() {
    while (!readyClients.isEmpty()
        && startedBytes < CLIENT_WINDOW_COUNT * clientWindowBytes
        && tryAdmitRows.test(readyClients.getFirst().waitingWrites.element().message)) {
      QueuedWrite write = readyClients.removeFirst().waitingWrites.remove();
      waitingBytes -= write.byteCount;
      write.chargeWindow(write.byteCount);
      write.deductWaitFromTimeout();
      updateClient(write);
      handler.accept(write);
    }
  }

  private Deque<QueuedWrite> findLongestQueue() {
    Deque<QueuedWrite> longest = new ArrayDeque<>();
    for (Client client : clientsById.values()) {
      if (client.waitingWrites.size() > longest.size()) {
        longest = client.waitingWrites;
      }
    }
    return longest;
  }

  private void updateClient(QueuedWrite write) {
    Client client = write.client;
    if (!client.waitingWrites.isEmpty() && client.startedBytes < clientWindowBytes) {
      readyClients.add(client);
    } else {
      readyClients.remove(client);
      if (client.waitingWrites.isEmpty() && client.startedBytes + client.blockedBytes == 0) {
        clientsById.remove(write.message.clientId());
      }
    }
  }

  private void schedulePoll() {
    if (!isPollScheduled && waitingBytes > 0) {
      isPollScheduled = true;
      nextTick.execute(this::poll);
    }
  }

  private void poll() {
    isPollScheduled = false;
    startWrites();
    long nowNanos = scheduler.nanoTime();
    for (Client client : List.copyOf(clientsById.values())) {
      while (!client.waitingWrites.isEmpty()
          && client.waitingWrites.element().isExpired(nowNanos)) {
        refuseWrite(client.waitingWrites.remove());
      }
    }
    schedulePoll();
  }

  private void refuseWrite(QueuedWrite write) {
    waitingBytes -= write.byteCount;
    updateClient(write);
    write.request.replyError(
        ErrorCode.OVERLOADED,
        "writes arrive faster than the node stores them (waitingBytes=%d, startedBytes=%d)"
            .formatted(waitingBytes, startedBytes));
  }

  /** A request whose reply frees its share of the windows. */
  private final class QueuedWrite implements QueuedRequest {
    final Client client;
    final Request request;
    final long byteCount;
    final long arrivalNanos = scheduler.nanoTime();
    WriteRequest message;
    boolean isBlocked;

    QueuedWrite(Client client, WriteRequest message, Request request) {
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
          && blockedBytes < CLIENT_WINDOW_COUNT * clientWindowBytes) {
        chargeWindow(-byteCount);
        isBlocked = true;
        chargeWindow(byteCount);
        updateClient(this);
      }
      return isBlocked || waitingBytes == 0;
    }

    private void chargeWindow(long addedBytes) {
      if (isBlocked) {
        blockedBytes += addedBytes;
        client.blockedBytes += addedBytes;
      } else {
        startedBytes += addedBytes;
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
