package dev.coppice.server.collection;

import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CatalogOperation.DeleteAlias;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.ReadCollections;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionMessage.CatalogRequest;
import dev.coppice.server.collection.CatalogRules.Commit;
import dev.coppice.server.collection.CatalogRules.Finish;
import dev.coppice.server.collection.CatalogRules.Found;
import dev.coppice.server.collection.CatalogRules.Refuse;
import dev.coppice.server.collection.CatalogRules.Restart;
import dev.coppice.server.collection.CatalogRules.Step;
import dev.coppice.server.collection.CatalogRules.Supersede;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a change whose caller has stopped waiting from following a later one. A request has an
 * effect only if its key has had no change since its caller last showed that it waits. It gets its
 * answer, whatever that is, only once its key has a later version than the request, which rules out
 * an effect of every earlier request.
 *
 * <p>The key of a declaration is its name and field, and that of any other change its name. A
 * declaration and an alias also use a name, whose earlier changes they supersede too.
 */
final class LateChangeRule {
  private final CollectionTable collections;
  private final ChangeVersions versions;

  LateChangeRule(CollectionTable collections, ChangeVersions versions) {
    this.collections = collections;
    this.versions = versions;
  }

  /** Returns {@code step}, or what must happen instead of it. */
  Step restrictStep(Step step, CatalogRequest request, long currentVersion) {
    long startVersion = request.startVersion();
    if (versions.getFirstVersion() == 0) {
      return new Supersede(new long[0]);
    }
    if (startVersion == 0) {
      return step;
    }
    if (startVersion < 0 || startVersion > currentVersion) {
      return new Restart(/* isStale= */ true);
    }
    return switch (step) {
      case Commit _, Found _ when isStale(request) -> new Restart(/* isStale= */ true);
      case Finish _, Refuse _
          when streamKeys(request.operation())
              .anyMatch(key -> versions.getVersion(key) <= startVersion) ->
          new Supersede(hashKeys(streamKeys(request.operation())));
      default -> step;
    };
  }

  /** Returns the keys to commit together with the effect of {@code operation}. */
  long[] getEffectKeyHashes(CatalogOperation operation) {
    boolean leavesCollection =
        !(operation instanceof DeclareField) && collections.getBinding(operation.name()).isBound();
    return hashKeys(
        Stream.concat(
            streamKeys(operation),
            Stream.of(
                    getEffectKey(operation),
                    leavesCollection ? getDepartureKey(operation.name()) : null)
                .filter(Objects::nonNull)));
  }

  /**
   * Returns false if no operation like that of {@code request} has had an effect since its start.
   */
  boolean hasEqualEffect(CatalogRequest request) {
    return versions.getFirstVersion() == 0
        || request.startVersion() < versions.getFirstVersion()
        || versions.getVersion(getEffectKey(request.operation())) > request.startVersion();
  }

  /** Returns whether {@code request} has started before the versions, as across a repair. */
  boolean precedesVersions(CatalogRequest request) {
    return request.startVersion() > 0 && request.startVersion() < versions.getFirstVersion();
  }

  private boolean isStale(CatalogRequest request) {
    CatalogOperation operation = request.operation();
    long provenVersion = request.getProvenVersion();
    String usedName = findUsedName(operation);
    return request.startVersion() < versions.getFirstVersion()
        || versions.getVersion(getKey(operation)) > provenVersion
        // The name may have been bound before the first version.
        || collections.getBinding(getKey(operation)).version() > provenVersion
        || (usedName != null && versions.getVersion(getDepartureKey(usedName)) > provenVersion);
  }

  private static Stream<String> streamKeys(CatalogOperation operation) {
    return Stream.concat(Stream.of(getKey(operation)), Stream.ofNullable(findUsedName(operation)));
  }

  /** No name has a slash or a space, so the kinds of keys are distinct. */
  private static String getKey(CatalogOperation operation) {
    return operation instanceof DeclareField declare
        ? declare.name() + "/" + declare.field().key()
        : operation.name();
  }

  /** Returns the key that changes whenever an operation with the same result takes effect. */
  private static String getEffectKey(CatalogOperation operation) {
    return switch (operation) {
      case CreateCollection _ -> operation.name() + " creation";
      case DeleteCollection _ -> operation.name() + " deletion";
      case SetAlias set -> operation.name() + " alias " + set.targetName();
      case DeleteAlias _ -> operation.name() + " alias";
      case DeclareField _, ReadCollections _ -> getKey(operation);
    };
  }

  /** Returns the key that changes whenever {@code name} stops standing for a collection. */
  private static String getDepartureKey(String name) {
    return name + " departure";
  }

  private static @Nullable String findUsedName(CatalogOperation operation) {
    return switch (operation) {
      case DeclareField declare -> declare.name();
      case SetAlias set -> set.targetName();
      default -> null;
    };
  }

  private static long[] hashKeys(Stream<String> keys) {
    return keys.mapToLong(ChangeVersions::hashKey).toArray();
  }
}
