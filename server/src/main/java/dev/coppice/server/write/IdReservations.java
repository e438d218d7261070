package dev.coppice.server.write;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the turn of each stale write of a contended id while it fetches a new token. Otherwise the
 * writes that started later would be admitted meanwhile, and make the new token stale too.
 */
final class IdReservations {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  /** Bounds the delay of other writes by a slow caller that has given up. */
  private static final long MAX_TIMEOUT_NANOS = MILLISECONDS.toNanos(3000);

  private static final int MAX_RETAINED_REQUEST_COUNT = 256;

  private record RequestKey(String clientId, long sequence) {
    RequestKey(PendingWrite write) {
      this(write.message.clientId(), write.message.sequence());
    }
  }

  private record Key(long id, String clientId, long sequence) {
    Key(long id, PendingWrite write) {
      this(id, write.message.clientId(), write.message.sequence());
    }
  }

  private static final class Reservation {
    final Key key;
    final long startNanos;
    long renewalNanos;
    long expiryNanos;

    /** The repeated request, once it has arrived. */
    @Nullable PendingWrite write;

    Reservation(Key key, long startNanos) {
      this.key = key;
      this.startNanos = startNanos;
    }
  }

  private static final Comparator<Reservation> START_ORDER =
      Comparator.<Reservation>comparingLong(reservation -> reservation.startNanos)
          .thenComparingLong(reservation -> reservation.key.sequence())
          .thenComparing(reservation -> reservation.key.clientId());

  private final Scheduler scheduler;
  private final Runnable onExpiry;
  private final Map<Key, Reservation> reservationsByKey = new HashMap<>();
  private final Long2ObjectMap<NavigableSet<Reservation>> queuesById =
      new Long2ObjectOpenHashMap<>();

  /** The requests whose callers back off, least recently refused first. */
  private final Object2LongLinkedOpenHashMap<RequestKey> firstStartNanosByRequest =
      new Object2LongLinkedOpenHashMap<>();

  /** When a request was refused whose reservation then expired before its retry. Oldest first. */
  private final Object2LongLinkedOpenHashMap<RequestKey> refusalNanosByLateRequest =
      new Object2LongLinkedOpenHashMap<>();

  /** The time that such a request's retry took, once it has arrived. Oldest first. */
  private final Object2LongLinkedOpenHashMap<RequestKey> retryNanosByRequest =
      new Object2LongLinkedOpenHashMap<>();

  private boolean isExpiryScheduled;

  IdReservations(Scheduler scheduler, Runnable onExpiry) {
    this.scheduler = scheduler;
    this.onExpiry = onExpiry;
  }

  void reserveId(long id, PendingWrite write) {
    queuesById
        .computeIfAbsent(id, (long _) -> new TreeSet<>(START_ORDER))
        .add(renewReservation(id, write));
  }

  /** Lets a retry of {@code write} precede the writes that started later, but delays none now. */
  void retainPriority(long id, PendingWrite write) {
    releaseId(id, write);
    putBounded(firstStartNanosByRequest, new RequestKey(write), getFirstStartNanos(write));
  }

  private static void putBounded(
      Object2LongLinkedOpenHashMap<RequestKey> nanosByRequest, RequestKey key, long nanos) {
    nanosByRequest.putAndMoveToLast(key, nanos);
    if (nanosByRequest.size() > MAX_RETAINED_REQUEST_COUNT) {
      nanosByRequest.removeFirstLong();
    }
  }

  /** A request whose retry has missed its reservation gets twice the time that the retry took. */
  private long computeTimeoutNanos(PendingWrite write) {
    var key = new RequestKey(write);
    if (refusalNanosByLateRequest.containsKey(key)) {
      long retryNanos = scheduler.nanoTime() - refusalNanosByLateRequest.removeLong(key);
      putBounded(retryNanosByRequest, key, retryNanos);
    }
    long retryNanos = retryNanosByRequest.getOrDefault(key, 0L);
    // A reservation that the next retry would miss too only delays the other writes.
    return retryNanos >= MAX_TIMEOUT_NANOS
        ? TIMEOUT_NANOS
        : Math.clamp(2 * retryNanos, TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
  }

  private long getFirstStartNanos(PendingWrite write) {
    return firstStartNanosByRequest.getOrDefault(new RequestKey(write), write.startNanos);
  }

  private Reservation renewReservation(long id, PendingWrite write) {
    Reservation reservation =
        reservationsByKey.computeIfAbsent(
            new Key(id, write), key -> new Reservation(key, getFirstStartNanos(write)));
    reservation.renewalNanos = scheduler.nanoTime();
    reservation.expiryNanos = reservation.renewalNanos + computeTimeoutNanos(write);
    reservation.write = null;
    scheduleExpiry();
    return reservation;
  }

  /** Notes that {@code write} is present. Returns false if one that started earlier goes first. */
  boolean claimTurn(long id, PendingWrite write) {
    NavigableSet<Reservation> queue = queuesById.get(id);
    if (queue == null) {
      return true;
    }
    Reservation own = reservationsByKey.get(new Key(id, write));
    if (own == null && getFirstStartNanos(write) < write.startNanos) {
      own = renewReservation(id, write);
    }
    if (own != null) {
      own.write = write;
      own.expiryNanos = Math.min(own.expiryNanos, scheduler.nanoTime() + TIMEOUT_NANOS);
      queue.add(own);
    }
    return (own == null ? write.startNanos : own.startNanos) <= queue.first().startNanos;
  }

  void releaseId(long id, PendingWrite write) {
    Reservation own = queuesById.containsKey(id) ? reservationsByKey.get(new Key(id, write)) : null;
    if (own != null) {
      removeReservation(own);
    }
  }

  private void removeReservation(Reservation reservation) {
    reservationsByKey.remove(reservation.key);
    dequeueReservation(reservation);
  }

  private void dequeueReservation(Reservation reservation) {
    NavigableSet<Reservation> queue = queuesById.get(reservation.key.id());
    if (queue != null && queue.remove(reservation) && queue.isEmpty()) {
      queuesById.remove(reservation.key.id());
    }
  }

  private void scheduleExpiry() {
    if (!isExpiryScheduled && !reservationsByKey.isEmpty()) {
      isExpiryScheduled = true;
      scheduler.schedule(TIMEOUT_NANOS / 4, this::removeExpired);
    }
  }

  /** A write keeps its turn while it waits for other writes, but not for a cell. */
  private void removeExpired() {
    isExpiryScheduled = false;
    long nowNanos = scheduler.nanoTime();
    for (Reservation reservation : List.copyOf(reservationsByKey.values())) {
      PendingWrite write = reservation.write;
      if (write != null && write.isWaitingForWrites()) {
        reservation.expiryNanos = nowNanos + TIMEOUT_NANOS;
      } else if (reservation.expiryNanos <= nowNanos) {
        if (write == null) {
          var key = new RequestKey(reservation.key.clientId(), reservation.key.sequence());
          putBounded(refusalNanosByLateRequest, key, reservation.renewalNanos);
        }
        removeReservation(reservation);
        onExpiry.run();
      }
    }
    scheduleExpiry();
  }
}
