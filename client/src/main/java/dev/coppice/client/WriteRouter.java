package dev.coppice.client;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.coppice.client.collection.CollectionRoute;
import dev.coppice.client.collection.CollectionRouter;
import dev.coppice.client.write.UpdateSizer;
import dev.coppice.client.write.WriteRoute;
import dev.coppice.client.write.WriteTarget;
import dev.coppice.client.write.WrongTargetException;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.runtime.Scheduler;
import it.unimi.dsi.fastutil.ints.IntList;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Sends all requests of one call to one collection, after it has checked all their rows. */
final class WriteRouter {
  /** Sends one request of a call. It throws an invalid argument before it sends anything. */
  interface RequestSender {
    CompletableFuture<@Nullable Void> sendRequest(
        CollectionRoute route, WriteRoute writeRoute, PointBatch points, long deadlineNanos);
  }

  private final Scheduler scheduler;
  private final CollectionRouter router;
  private final Duration timeout;

  WriteRouter(Scheduler scheduler, CollectionRouter router, Duration timeout) {
    this.scheduler = scheduler;
    this.router = router;
    this.timeout = timeout;
  }

  CompletableFuture<@Nullable Void> routeWrite(
      PreparedWrite write, @Nullable WriteTarget target, RequestSender sender) {
    return target != null && target.isFormer()
        ? resumeWrite(write.points(), target.record(), sender)
        : routeWrite(write, target, sender, createDeadline());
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

  private CompletableFuture<@Nullable Void> routeWrite(
      PreparedWrite write, @Nullable WriteTarget target, RequestSender sender, long deadlineNanos) {
    return router.<@Nullable Void>route(
        deadlineNanos,
        route -> {
          checkTarget(route, target);
          write.checkRows(route);
          var writeRoute =
              new WriteRoute(
                  route.routeVersion(), write.checksFields() ? route.record().version() : 0);
          return sendRequests(write, route, writeRoute, sender, deadlineNanos)
              .exceptionallyCompose(
                  failure ->
                      writeRoute.isFenced()
                              && (router.hasLaterFields(route) || router.isFenced(route))
                              && scheduler.nanoTime() < deadlineNanos
                          ? routeWrite(write, target, sender, deadlineNanos)
                          : failedFuture(router.dropDeletedEffects(route, failure)));
        });
  }

  private CompletableFuture<@Nullable Void> sendRequests(
      PreparedWrite write,
      CollectionRoute route,
      WriteRoute writeRoute,
      RequestSender sender,
      long deadlineNanos) {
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

  /** Finishes a write in the former target of the name, if it has begun there. */
  private CompletableFuture<@Nullable Void> resumeWrite(
      PointBatch points, CollectionRecord former, RequestSender sender) {
    var writeRoute = WriteRoute.createForFormerTarget(former, router.getName());
    var route = new CollectionRoute(former, /* routeVersion= */ 0);
    try {
      return sender
          .sendRequest(route, writeRoute, points, createDeadline())
          .exceptionallyCompose(
              failure ->
                  failedFuture(
                      writeRoute.isFenced() || router.isDeleted(route)
                          ? new WrongTargetException(router.getName())
                          : failure));
    } catch (CoppiceException _) {
      // No attempt can have stored rows that are invalid for this collection.
      throw new WrongTargetException(router.getName());
    }
  }

  private long createDeadline() {
    return scheduler.nanoTime() + timeout.toNanos();
  }
}
