package dev.coppice.client;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.collection.CollectionRouter;
import dev.coppice.client.collection.CollectionRouter.PartialFailure;
import dev.coppice.client.write.AliasCallOrder;
import dev.coppice.client.write.SwitchedCallers;
import dev.coppice.client.write.UpdateSizer;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.client.write.WriteRoute;
import dev.coppice.client.write.WriteTarget;
import dev.coppice.client.write.WrongTargetException;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends all requests of one call to one collection, after it has checked all their rows. */
final class WriteRouter {
  /** Sends one request of a call. It throws an invalid argument before it sends anything. */
  interface RequestSender {
    CompletableFuture<@Nullable Void> sendRequest(
        CollectionRoute route, WriteRoute writeRoute, PointBatch points, long deadlineNanos);
  }

  private static final long FENCE_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final Scheduler scheduler;
  private final CollectionRouter router;
  private final Duration timeout;
  private final AliasCallOrder callOrder;
  private final SwitchedCallers switchedCallers = new SwitchedCallers();

  WriteRouter(Scheduler scheduler, CollectionRouter router, Duration timeout) {
    this.scheduler = scheduler;
    this.router = router;
    this.timeout = timeout;
    callOrder = new AliasCallOrder(scheduler);
  }

  CompletableFuture<@Nullable Void> routeWrite(
      PreparedWrite write,
      @Nullable WriteIdentity identity,
      WriteCaller caller,
      RequestSender sender) {
    return new RoutedCall(write, identity, caller, sender).start();
  }

  /**
   * Throws unless a write whose caller has {@code target} may take {@code route}. After a later
   * fence the name may have left the collection and returned, so the caller must choose again.
   */
  void checkTarget(CollectionRoute route, @Nullable WriteTarget target) {
    if (target != null
        && (target.record().getId() != route.getSpec().id()
            || target.record().fenceVersion() < route.record().fenceVersion())) {
      throw new WrongTargetException(router.getName());
    }
  }

  private static boolean isWrongTarget(Throwable failure) {
    return CoppiceException.unwrapFailure(failure) instanceof WrongTargetException;
  }

  private static boolean mayHaveEffect(@Nullable Throwable failure) {
    return failure != null
        && CoppiceException.unwrapFailure(failure) instanceof PartialFailure partial
        && partial.mayHaveEffect();
  }

  private long createDeadline() {
    return scheduler.nanoTime() + timeout.toNanos();
  }

  private final class RoutedCall {
    private final PreparedWrite write;
    private final WriteCaller caller;
    private final RequestSender sender;
    private final AliasCallOrder.Call position;
    private final long deadlineNanos = createDeadline();

    /** Not null if the caller may repeat the write without saying that it is a retry. */
    private final @Nullable WriteIdentity undatedIdentity;

    /** That of the last attempt, while the call must keep its order with later ones there. */
    private @Nullable CollectionRoute aliasRoute;

    RoutedCall(
        PreparedWrite write,
        @Nullable WriteIdentity identity,
        WriteCaller caller,
        RequestSender sender) {
      this.write = write;
      this.caller = caller;
      this.sender = sender;
      position =
          callOrder.createCall(write.points().ids(), caller, /* mayBeRetry= */ identity != null);
      undatedIdentity =
          identity == null || FirstAttempt.isDatingClient(identity.clientId()) ? null : identity;
    }

    CompletableFuture<@Nullable Void> start() {
      WriteTarget target = caller.getTarget();
      if (target != null && target.isFormer()) {
        return resumeWrite(target.record());
      }
      CompletableFuture<@Nullable Void> result =
          target == null && undatedIdentity != null && !router.isFixed()
              ? routeUndatedWrite()
              : routeWrite(target);
      var _ = result.whenComplete((_, failure) -> position.close(mayHaveEffect(failure)));
      return result;
    }

    private CompletableFuture<@Nullable Void> routeWrite(@Nullable WriteTarget target) {
      return router.<@Nullable Void>route(
          deadlineNanos,
          route -> {
            CollectionRoute former = aliasRoute;
            if (former != null && position.needsDecision(route.getSpec().id())) {
              return position
                  .awaitDecision(deadlineNanos)
                  .<@Nullable Void>thenCompose(decision -> applyDecision(decision, former, target));
            }
            checkTarget(route, target);
            write.checkRows(route);
            var writeRoute =
                new WriteRoute(
                    route.routeVersion(),
                    write.checksFields() ? route.record().version() : 0,
                    getAliasHash(route.record()));
            if (router.isAliasOf(route.record())) {
              aliasRoute = route;
              position.bindRoute(route.getSpec().id(), writeRoute);
            }
            return recordSwitchedCaller(route, sendRequests(route, writeRoute))
                .exceptionallyCompose(
                    failure ->
                        writeRoute.isFenced()
                                && (router.hasLaterFields(route) || router.isFenced(route))
                                && scheduler.nanoTime() < deadlineNanos
                            ? routeWrite(target)
                            : failedFuture(router.dropDeletedEffects(route, failure)));
          });
    }

    private CompletableFuture<@Nullable Void> applyDecision(
        AliasCallOrder.Decision decision, CollectionRoute former, @Nullable WriteTarget target) {
      if (decision == AliasCallOrder.Decision.FOLLOW_ALIAS || router.isDeleted(former)) {
        position.releaseRoute();
        return routeWrite(target);
      }
      if (decision == AliasCallOrder.Decision.REFUSE) {
        return failedFuture(
            new WriteException(
                ErrorCode.UNAVAILABLE,
                "name=%s has left collection %s, where a later write of this client may replace the ids"
                    .formatted(router.getName(), former.record().name()),
                Arrays.stream(write.points().ids()).distinct().toArray(),
                new long[0],
                /* isStale= */ false));
      }
      var unfenced =
          new WriteRoute(
              /* version= */ 0, /* checkedRecordVersion= */ 0, getAliasHash(former.record()));
      position.bindRoute(former.getSpec().id(), unfenced);
      return sendRequests(former, unfenced)
          .exceptionallyCompose(
              failure ->
                  router.isDeleted(former)
                      ? applyDecision(decision, former, target)
                      : failedFuture(failure));
    }

    private CompletableFuture<@Nullable Void> sendRequests(
        CollectionRoute route, WriteRoute writeRoute) {
      IntList rows = write.dividedRows();
      int dimension = route.getSpec().dimension();
      return rows == null || !DividedWrite.exceedsRequestLimits(write.points(), dimension)
          ? sender.sendRequest(route, writeRoute, write.points(), deadlineNanos)
          : new DividedWrite(
                  write.points(),
                  rows,
                  dimension,
                  DividedWrite.isUpdate(write.points())
                      ? new UpdateSizer(scheduler::nanoTime, timeout)
                      : null,
                  part -> sender.sendRequest(route, writeRoute, part, createDeadline()))
              .start();
    }

    /** See {@link dev.coppice.protocol.message.WritePrecondition#aliasHash}. */
    private int getAliasHash(CollectionRecord record) {
      return undatedIdentity != null && router.isAliasOf(record)
          ? HashCommon.mix(router.getName().hashCode()) | 1
          : 0;
    }

    /**
     * Any such write may be a retry, so each former target of the name is asked first. It starts
     * again if the cached record is outdated, even one whose name has had no former target.
     */
    private CompletableFuture<@Nullable Void> routeUndatedWrite() {
      return findRecord()
          .<@Nullable Void>thenCompose(
              record ->
                  router.isAliasOf(record) || router.mayHaveFormerTargets()
                      ? router
                          .listFormerTargets(deadlineNanos)
                          .<@Nullable Void>thenCompose(this::tryAllTargets)
                      : tryAllTargets(List.of()));
    }

    private CompletableFuture<@Nullable Void> tryAllTargets(List<CollectionRecord> formerTargets) {
      List<CollectionRecord> targets = router.areAliasesRecorded() ? formerTargets : List.of();
      return findRecord()
          .<@Nullable Void>thenCompose(current -> tryTargets(targets, current))
          .exceptionallyCompose(
              failure ->
                  isWrongTarget(failure) && scheduler.nanoTime() < deadlineNanos
                      ? routeUndatedWrite()
                      : failedFuture(failure));
    }

    private CompletableFuture<@Nullable Void> tryTargets(
        List<CollectionRecord> formerTargets, CollectionRecord current) {
      if (formerTargets.isEmpty()) {
        return routeWrite(new WriteTarget(current, /* isFormer= */ false));
      }
      return resumeWrite(formerTargets.getFirst())
          .exceptionallyCompose(
              failure ->
                  isWrongTarget(failure)
                      ? tryTargets(formerTargets.subList(1, formerTargets.size()), current)
                      : failedFuture(failure));
    }

    private CompletableFuture<CollectionRecord> findRecord() {
      return router.route(deadlineNanos, route -> completedFuture(route.record()));
    }

    /** Spares the caller's later writes the former targets, if {@code result} succeeds. */
    private CompletableFuture<@Nullable Void> recordSwitchedCaller(
        CollectionRoute route, CompletableFuture<@Nullable Void> result) {
      WriteIdentity identity = undatedIdentity;
      if (identity == null
          || router.isFixed()
          || !(router.isAliasOf(route.record()) || router.mayHaveFormerTargets())
          || !router.hasSettledFormerTargets()) {
        return result;
      }
      long bindingVersion = router.getBindingVersion();
      return result.<@Nullable Void>thenApply(
          _ -> {
            switchedCallers.recordWrite(identity.clientId(), identity.sequence(), bindingVersion);
            return null;
          });
    }

    /**
     * Finishes the write in a former target of the name, if it has begun there. Otherwise it fails
     * with {@link WrongTargetException}.
     */
    private CompletableFuture<@Nullable Void> resumeWrite(CollectionRecord former) {
      var wrongTarget = new WrongTargetException(router.getName());
      if (undatedIdentity != null
          && switchedCallers.followsSwitch(
              undatedIdentity.clientId(), undatedIdentity.sequence(), router.getBindingVersion())) {
        return failedFuture(wrongTarget);
      }
      var writeRoute =
          WriteRoute.createForFormerTarget(former, router.getName(), getAliasHash(former));
      var route = new CollectionRoute(former, /* routeVersion= */ 0);
      try {
        return sender
            .sendRequest(route, writeRoute, write.points(), deadlineNanos)
            .exceptionallyCompose(
                failure -> {
                  if (writeRoute.isFenced() || router.isDeleted(route)) {
                    return failedFuture(wrongTarget);
                  }
                  // It may be a first attempt, which a switch must not fail.
                  return undatedIdentity != null
                          && writeRoute.hasOpenFence()
                          && !mayHaveEffect(failure)
                          && scheduler.nanoTime() + FENCE_POLL_NANOS < deadlineNanos
                      ? awaitFence(former)
                      : failedFuture(failure);
                });
      } catch (CoppiceException _) {
        // No attempt can have stored rows that are invalid for this collection.
        return failedFuture(wrongTarget);
      }
    }

    /** The refusal may also have shown that the alias has returned to {@code former}. */
    private CompletableFuture<@Nullable Void> awaitFence(CollectionRecord former) {
      var delay = new CompletableFuture<Boolean>();
      scheduler.schedule(FENCE_POLL_NANOS, () -> delay.complete(true));
      return delay
          .thenCompose(_ -> findRecord())
          .<@Nullable Void>thenCompose(
              current ->
                  current.getId() == former.getId()
                      ? failedFuture(new WrongTargetException(router.getName()))
                      : resumeWrite(former));
    }
  }
}
