package dev.coppice.server.write.order;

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
 * writes that started later would be accepted meanwhile, and make the new token stale too. The
 * timeouts decide only who goes first, never whether a row is stale.
 */
public final class IdReservations {
  /** What the attempts of one write have in common. */
  public record RequestKey(String clientId, long sequence) {}

  /** One attempt of a write at the leader. */
  public interface Attempt {
    RequestKey getRequestKey();

    /** Returns a value of the write counter by which the write had started. */
    long getStartCounter();

    /** Returns whether the attempt is queued, and needs no cell that has failed to answer. */
    boolean isWaitingForWrites();
  }

  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  /** Bounds the delay of other writes by a slow caller that has given up. */
  private static final long MAX_TIMEOUT_NANOS = MILLISECONDS.toNanos(3000);

  private static final int MAX_RETAINED_REQUEST_COUNT = 256;

  private record Key(long id, RequestKey request) {
    Key(long id, Attempt attempt) {
      this(id, attempt.getRequestKey());
    }
  }

  private static final class Reservation {
    final Key key;
    final long startCounter;
    long renewalNanos;
    long expiryNanos;

    /** The retry, once it has arrived. */
    @Nullable Attempt attempt;

    Reservation(Key key, long startCounter) {
      this.key = key;
      this.startCounter = startCounter;
    }
  }

  private static final Comparator<Reservation> START_ORDER =
      Comparator.<Reservation>comparingLong(reservation -> reservation.startCounter)
          .thenComparingLong(reservation -> reservation.key.request().sequence())
          .thenComparing(reservation -> reservation.key.request().clientId());

  private final Scheduler scheduler;
  private final Runnable onExpiry;
  private final Map<Key, Reservation> reservationsByKey = new HashMap<>();
  private final Long2ObjectMap<NavigableSet<Reservation>> queuesById =
      new Long2ObjectOpenHashMap<>(0);

  /** When a request was refused whose reservation then expired before its retry. Oldest first. */
  private final Object2LongLinkedOpenHashMap<RequestKey> refusalNanosByLateRequest =
      new Object2LongLinkedOpenHashMap<>(0);

  /** The time that such a request's retry took, once it has arrived. Oldest first. */
  private final Object2LongLinkedOpenHashMap<RequestKey> retryNanosByRequest =
      new Object2LongLinkedOpenHashMap<>(0);

  private boolean isExpiryScheduled;

  public IdReservations(Scheduler scheduler, Runnable onExpiry) {
    this.scheduler = scheduler;
    this.onExpiry = onExpiry;
  }

  /** Keeps the turn of {@code attempt}, which is refused as stale, for its retry. */
  public void reserveId(long id, Attempt attempt) {
    Reservation reservation =
        reservationsByKey.computeIfAbsent(
            new Key(id, attempt), key -> new Reservation(key, attempt.getStartCounter()));
    reservation.renewalNanos = scheduler.nanoTime();
    reservation.expiryNanos =
        reservation.renewalNanos + computeTimeoutNanos(attempt.getRequestKey());
    reservation.attempt = null;
    queuesById.computeIfAbsent(id, (long _) -> new TreeSet<>(START_ORDER)).add(reservation);
    scheduleExpiry();
  }

  /**
   * Returns whether {@code attempt} has a reservation. One that has missed its turn gets a new one
   * behind the others, if there are any.
   */
  public boolean tryRestoreReservation(long id, Attempt attempt) {
    RequestKey key = attempt.getRequestKey();
    if (findReservation(id, attempt) != null) {
      return true;
    }
    boolean isLate =
        refusalNanosByLateRequest.containsKey(key) || retryNanosByRequest.containsKey(key);
    if (!isLate || !queuesById.containsKey(id)) {
      return false;
    }
    reserveId(id, attempt);
    return true;
  }

  /**
   * Notes that {@code attempt} is present. Returns false if one that started earlier goes first.
   */
  public boolean claimTurn(long id, Attempt attempt) {
    NavigableSet<Reservation> queue = queuesById.get(id);
    if (queue == null) {
      return true;
    }
    Reservation own = findReservation(id, attempt);
    if (own != null) {
      own.attempt = attempt;
      own.expiryNanos = Math.min(own.expiryNanos, scheduler.nanoTime() + TIMEOUT_NANOS);
    }
    long startCounter = own == null ? attempt.getStartCounter() : own.startCounter;
    return startCounter <= queue.first().startCounter;
  }

  public void releaseId(long id, Attempt attempt) {
    Reservation own = findReservation(id, attempt);
    if (own != null) {
      removeReservation(own);
    }
  }

  private @Nullable Reservation findReservation(long id, Attempt attempt) {
    return queuesById.containsKey(id) ? reservationsByKey.get(new Key(id, attempt)) : null;
  }

  private static void putBounded(
      Object2LongLinkedOpenHashMap<RequestKey> nanosByRequest, RequestKey key, long nanos) {
    nanosByRequest.putAndMoveToLast(key, nanos);
    if (nanosByRequest.size() > MAX_RETAINED_REQUEST_COUNT) {
      nanosByRequest.removeFirstLong();
    }
  }

  /** A request whose retry has missed its reservation gets twice the time that the retry took. */
  private long computeTimeoutNanos(RequestKey key) {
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

  private void removeReservation(Reservation reservation) {
    reservationsByKey.remove(reservation.key);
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
      Attempt attempt = reservation.attempt;
      if (attempt != null && attempt.isWaitingForWrites()) {
        reservation.expiryNanos = nowNanos + TIMEOUT_NANOS;
      } else if (reservation.expiryNanos <= nowNanos) {
        if (attempt == null) {
          putBounded(
              refusalNanosByLateRequest, reservation.key.request(), reservation.renewalNanos);
        }
        removeReservation(reservation);
        onExpiry.run();
      }
    }
    scheduleExpiry();
  }
}
