package dev.coppice.client.collection;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.coppice.client.rpc.Replies;
import dev.coppice.payload.UndeclaredFieldException;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CollectionMessage.CollectionChanged;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.rpc.ClusterMap;
import dev.coppice.protocol.runtime.Scheduler;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs each request on the collection that a name stands for. It resolves the name in the cached
 * map, and repeats the request whole if that turns out to be outdated. The collection's groups show
 * that, so a name that is once known needs no directory.
 */
public final class CollectionRouter {
  /** A failure that may follow an effect, which rules out a repetition on another collection. */
  public interface PartialFailure {
    boolean mayHaveEffect();
  }

  private final Scheduler scheduler;
  private final ClusterMap map;
  private final CollectionTable collections;
  private final CatalogSender catalog;
  private final String name;

  /** The collection of every request, or null if the name is resolved for each. */
  private final @Nullable CollectionSpec fixedSpec;

  private volatile @Nullable CollectionRecord lastRecord;
  private volatile NameBinding lastBinding;

  /** With {@code fixedRecord}, the router ignores what becomes of the name. */
  public CollectionRouter(
      Scheduler scheduler,
      ClusterMap map,
      CatalogSender catalog,
      String name,
      @Nullable CollectionRecord fixedRecord) {
    this.scheduler = scheduler;
    this.map = map;
    this.catalog = catalog;
    this.name = name;
    collections = map.getCollections();
    fixedSpec = fixedRecord == null ? null : fixedRecord.spec();
    lastRecord = fixedRecord;
    lastBinding = NameBinding.createUnused(name);
  }

  public String getName() {
    return name;
  }

  /** Returns whether the name stands for the same collection in every request. Thread-safe. */
  public boolean isFixed() {
    return fixedSpec != null;
  }

  /** Returns the record of the last attempt, or null if that found none. Thread-safe. */
  public @Nullable CollectionRecord getLastRecord() {
    return lastRecord;
  }

  /** Returns a binding of the name that is no older than the last record. Thread-safe. */
  public NameBinding getLastBinding() {
    return lastBinding;
  }

  /** Returns false only if {@link #listFormerTargets} would yield an empty list at once. */
  public boolean mayHaveFormerTargets() {
    return !hasAllFormerTargets() || !listCachedFormerTargets().isEmpty();
  }

  /** Returns whether the cached map proves that no former target accepts a new write. */
  public boolean hasSettledFormerTargets() {
    return hasAllFormerTargets()
        && listCachedFormerTargets().stream().noneMatch(CollectionRecord::hasUnsettledFence);
  }

  /** Returns whether ID shards record the alias through which a write has come. */
  public boolean areAliasesRecorded() {
    return map.getFeatureLevel() >= FeatureLevel.VERSIONED_CATALOG;
  }

  /** Returns whether the name is an alias of {@code record}, and can switch. */
  public boolean isAliasOf(CollectionRecord record) {
    return fixedSpec == null && !name.equals(record.name());
  }

  /** Returns the version of the name's cached binding. */
  public long getBindingVersion() {
    return collections.getBinding(name).version();
  }

  /** Yields all collections that the name has left up to its cached binding, and that exist. */
  public CompletableFuture<List<CollectionRecord>> listFormerTargets(long deadlineNanos) {
    return hasAllFormerTargets()
        ? completedFuture(listCachedFormerTargets())
        : catalog
            .awaitMapVersion(collections.getBinding(name).version(), deadlineNanos)
            .thenCompose(_ -> listFormerTargets(deadlineNanos));
  }

  /**
   * A record from a reply can have a later binding than the map's version. The map may then lack
   * the targets in between.
   */
  private boolean hasAllFormerTargets() {
    return map.getVersion() >= collections.getBinding(name).version();
  }

  private List<CollectionRecord> listCachedFormerTargets() {
    int currentId = collections.getBinding(name).collectionId();
    return collections
        .streamRecords()
        .filter(record -> record.state() == CollectionRecord.State.ACTIVE)
        .filter(record -> record.getId() != currentId)
        .filter(record -> record.names().stream().anyMatch(each -> each.name().equals(name)))
        .toList();
  }

  public CompletableFuture<CollectionInfo> describeCollection(long deadlineNanos) {
    return catalog.describeCollection(name, fixedSpec, deadlineNanos);
  }

  /** Runs {@code operation}. A declaration on this router's name concerns its own collection. */
  public CompletableFuture<@Nullable Void> changeCatalog(
      CatalogOperation operation, CatalogCaller caller, long deadlineNanos) {
    boolean isOwnDeclaration =
        operation instanceof CatalogOperation.DeclareField && operation.name().equals(name);
    // The default collection cannot be deleted.
    boolean needsCheck = isOwnDeclaration && !name.equals(CollectionSpec.DEFAULT_NAME);
    return catalog.runOperation(operation, caller, needsCheck ? fixedSpec : null, deadlineNanos);
  }

  /** Yields the record that the name stands for now, with all acknowledged fields. */
  public CompletableFuture<CollectionRecord> confirmRecord(long deadlineNanos) {
    return route(
        deadlineNanos,
        route ->
            catalog
                .confirmRecord(route, deadlineNanos)
                .thenApply(
                    _ -> {
                      CollectionRecord record = collections.getRecord(route.getSpec().id());
                      if (record.fences(route.routeVersion())) {
                        throw Replies.toError(new CollectionChanged(record)).toException();
                      }
                      lastRecord = record;
                      return record;
                    }));
  }

  /**
   * Runs {@code attempt}, again after each change of the route. It must throw an invalid argument
   * before it sends anything. If a later record could make the argument valid, that is checked.
   */
  public <T extends @Nullable Object> CompletableFuture<T> route(
      long deadlineNanos, Function<CollectionRoute, CompletableFuture<T>> attempt) {
    if (fixedSpec == null) {
      lastBinding = collections.getBinding(name);
    }
    CollectionRecord record =
        fixedSpec == null ? collections.resolveName(name) : collections.getRecord(fixedSpec.id());
    lastRecord = record;
    if (record == null) {
      return catalog
          .lookUpName(name, deadlineNanos)
          .<T>thenCompose(_ -> route(deadlineNanos, attempt));
    }
    var route = new CollectionRoute(record, fixedSpec == null ? record.version() : 0);
    CompletableFuture<T> result;
    try {
      result = attempt.apply(route);
    } catch (CoppiceException e) {
      if (!mayDependOnRecord(e)) {
        throw e;
      }
      return catalog
          .confirmRecord(route, deadlineNanos)
          .<T>handle(
              (_, failure) -> {
                throw failure == null ? e : new CompletionException(failure);
              })
          .exceptionallyCompose(
              failure -> hasChanged(route) ? route(deadlineNanos, attempt) : failedFuture(failure));
    }
    return fixedSpec != null
        ? result
        : result.exceptionallyCompose(
            failure ->
                mayRepeat(route, failure, deadlineNanos)
                    ? route(deadlineNanos, attempt)
                    : failedFuture(failure));
  }

  /**
   * Returns the failure of a write, without its effects if those were in a former target of this
   * alias that has been deleted. The whole write is then repeated in the current target.
   */
  public Throwable dropDeletedEffects(CollectionRoute route, Throwable failure) {
    CollectionRecord record = collections.getRecord(route.getSpec().id());
    return isAliasOf(record) && isDeleted(route)
        ? Replies.toError(new CollectionChanged(record)).toException()
        : failure;
  }

  /** Returns whether the deletion of the route's collection has begun. */
  public boolean isDeleted(CollectionRoute route) {
    return collections.getRecord(route.getSpec().id()).state() != CollectionRecord.State.ACTIVE;
  }

  /** Returns whether a declaration has ended since the route's record. */
  public boolean hasLaterFields(CollectionRoute route) {
    return collections.getRecord(route.getSpec().id()).fields().version()
        > route.record().version();
  }

  /** Returns whether a name has left the route's collection, which still exists. */
  public boolean isFenced(CollectionRoute route) {
    return !isDeleted(route)
        && collections.getRecord(route.getSpec().id()).fences(route.routeVersion());
  }

  /** Returns whether another record than the cached one may accept the argument. Thread-safe. */
  public boolean mayDependOnRecord(CoppiceException invalidArgument) {
    return invalidArgument.getCode() == ErrorCode.INVALID_ARGUMENT
        && (fixedSpec == null || invalidArgument.getCause() instanceof UndeclaredFieldException);
  }

  private boolean hasChanged(CollectionRoute route) {
    return collections.getRecord(route.getSpec().id()).version() != route.record().version();
  }

  private boolean mayRepeat(CollectionRoute route, Throwable failure, long deadlineNanos) {
    return collections.getRecord(route.getSpec().id()).fences(route.routeVersion())
        && scheduler.nanoTime() < deadlineNanos
        && !(CoppiceException.unwrapFailure(failure) instanceof PartialFailure partial
            && partial.mayHaveEffect());
  }
}
