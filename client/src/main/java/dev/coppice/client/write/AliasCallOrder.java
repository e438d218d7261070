package dev.coppice.client.write;

import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one client's calls through one alias in order while the alias switches. An asynchronous
 * call must not follow the alias if a later call of one of its ids stays in the former target.
 */
public final class AliasCallOrder {
  /** What becomes of a call that has had no effect in a collection which the alias has left. */
  public enum Decision {
    FOLLOW_ALIAS,
    /** A later call was acknowledged there, so this one began before the end of the switch. */
    FINISH_IN_FORMER_TARGET,
    /** A later call of one of its ids may be applied there. */
    REFUSE
  }

  /** The calls that are routed to one collection, or may have had an effect in it. */
  private static final class TargetCalls {
    final TreeMap<Long, Call> callsByNumber = new TreeMap<>();

    /** Built on demand, because only a switch needs it. */
    @Nullable Long2ObjectMap<List<Call>> callsById;

    Set<Call> findLaterOverlaps(Call call) {
      if (callsById == null) {
        callsById = new Long2ObjectOpenHashMap<>();
        for (Call each : callsByNumber.values()) {
          for (long id : each.ids) {
            callsById.computeIfAbsent(id, (long _) -> new ArrayList<>(1)).add(each);
          }
        }
      }
      var overlaps = new LinkedHashSet<Call>();
      for (long id : call.ids) {
        callsById.getOrDefault(id, List.of()).stream()
            .filter(other -> other.number > call.number)
            .forEach(overlaps::add);
      }
      return overlaps;
    }
  }

  private final Scheduler scheduler;
  private final Int2ObjectMap<TargetCalls> callsByCollectionId = new Int2ObjectOpenHashMap<>();
  private final Int2LongMap lastAcknowledgedNumbers = new Int2LongOpenHashMap();
  private long lastNumber;

  public AliasCallOrder(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  /**
   * Numbers a call that starts now.
   *
   * @param mayBeRetry whether an ID shard may acknowledge it from its session, even after the fence
   */
  public Call createCall(long[] ids, WriteCaller caller, boolean mayBeRetry) {
    return new Call(++lastNumber, ids, caller.mayStopWaitingUndetected(), mayBeRetry);
  }

  /** One call, with all its requests. */
  public final class Call {
    private final long number;
    private final long[] ids;
    private final boolean needsOrder;
    private final boolean mayBeRetry;

    /** Null unless the call is routed to a collection in which it has no acknowledged row. */
    private @Nullable WriteRoute route;

    private int collectionId;
    private CompletableFuture<@Nullable Void> release = new CompletableFuture<>();
    private boolean isUncertain;

    private Call(long number, long[] ids, boolean needsOrder, boolean mayBeRetry) {
      this.number = number;
      this.ids = ids;
      this.needsOrder = needsOrder;
      this.mayBeRetry = mayBeRetry;
    }

    /** Records that the call's next requests take {@code newRoute} to the alias's target. */
    public void bindRoute(int newCollectionId, WriteRoute newRoute) {
      if (newCollectionId != collectionId) {
        releaseRoute();
      }
      if (isUncertain) {
        // The collection that acknowledged a row has been deleted.
        isUncertain = false;
        updateTargetCalls();
      }
      collectionId = newCollectionId;
      newRoute.setAcknowledgmentListener(this::recordAcknowledgment);
      if (needsOrder || callsByCollectionId.containsKey(collectionId)) {
        route = newRoute;
        TargetCalls calls =
            callsByCollectionId.computeIfAbsent(collectionId, (int _) -> new TargetCalls());
        calls.callsByNumber.put(number, this);
        calls.callsById = null;
      }
    }

    /** Returns whether the call needs a {@link Decision} before it goes to that collection. */
    public boolean needsDecision(int newCollectionId) {
      return needsOrder && route != null && newCollectionId != collectionId;
    }

    /** Waits for the later calls of the ids that are still routed to the former target. */
    public CompletableFuture<Decision> awaitDecision(long deadlineNanos) {
      if (hasAcknowledgedSuccessor()) {
        return CompletableFuture.completedFuture(Decision.FINISH_IN_FORMER_TARGET);
      }
      Set<Call> overlaps = callsByCollectionId.get(collectionId).findLaterOverlaps(this);
      var releases = new ArrayList<CompletableFuture<?>>();
      for (Call other : overlaps) {
        if (other.route != null && other.collectionId == collectionId) {
          other.route.requestYield();
          releases.add(other.release);
        }
      }
      var decision = new CompletableFuture<Decision>();
      Scheduler.Timer timer =
          scheduler.schedule(
              Math.max(0, deadlineNanos - scheduler.nanoTime()),
              () -> decision.complete(Decision.REFUSE));
      var _ =
          CompletableFuture.allOf(releases.toArray(CompletableFuture<?>[]::new))
              .thenRun(
                  () -> {
                    timer.cancel();
                    // A long chain of calls would otherwise overflow the stack.
                    scheduler.defer(() -> decision.complete(chooseDecision(overlaps)));
                  });
      return decision;
    }

    private Decision chooseDecision(Set<Call> overlaps) {
      if (hasAcknowledgedSuccessor()) {
        return Decision.FINISH_IN_FORMER_TARGET;
      }
      return overlaps.stream()
              .anyMatch(other -> other.isUncertain && other.collectionId == collectionId)
          ? Decision.REFUSE
          : Decision.FOLLOW_ALIAS;
    }

    private boolean hasAcknowledgedSuccessor() {
      return lastAcknowledgedNumbers.get(collectionId) > number;
    }

    private void recordAcknowledgment() {
      if (mayBeRetry) {
        // Its rows may be from before or after the start of an earlier call.
        isUncertain |= route != null;
      } else {
        lastAcknowledgedNumbers.mergeLong(collectionId, number, Math::max);
      }
      releaseRoute();
    }

    /** Call it when the call has ended. */
    public void close(boolean mayHaveEffect) {
      isUncertain |= mayHaveEffect && route != null;
      releaseRoute();
    }

    /** Records that earlier calls need not wait for this one in its collection. */
    public void releaseRoute() {
      if (route == null) {
        return;
      }
      route = null;
      updateTargetCalls();
      CompletableFuture<@Nullable Void> completed = release;
      release = new CompletableFuture<>();
      completed.complete(null);
    }

    private void updateTargetCalls() {
      TargetCalls target = callsByCollectionId.get(collectionId);
      if (target == null) {
        return;
      }
      TreeMap<Long, Call> calls = target.callsByNumber;
      if (!isUncertain) {
        calls.remove(number);
      }
      // Only an earlier call needs to know of an uncertain one.
      while (!calls.isEmpty() && calls.firstEntry().getValue().isUncertain) {
        calls.pollFirstEntry();
      }
      if (calls.isEmpty()) {
        callsByCollectionId.remove(collectionId);
      }
    }
  }
}
