package dev.coppice.server.collection;

import dev.coppice.payload.Field;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.CollectionTable;
import dev.coppice.protocol.cluster.FieldDeclarations;
import dev.coppice.protocol.cluster.FieldDeclarations.Conflict;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CatalogOperation.DeleteAlias;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.ReadCollections;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionMessage.CatalogRequest;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides the next step of an operation from the directory's records alone, so any leader can
 * continue it. An operation is finished if an equal one has taken effect since its start, whatever
 * has followed that.
 */
final class CatalogRules {
  /** What an operation needs next. */
  sealed interface Step {}

  /** The operation has succeeded. */
  record Finish() implements Step {}

  /** The operation has failed, without an effect. */
  record Refuse(ErrorCode code, String message) implements Step {}

  /** The groups have yet to commit a change. */
  record Wait() implements Step {}

  /** The sender must echo the current version; if {@code isStale}, only for a waiting caller. */
  record Restart(boolean isStale) implements Step {}

  /** The directory must commit a new version of these keys, and nothing else. */
  record Supersede(long[] keyHashes) implements Step {}

  /** The directory must commit these records. */
  record Commit(List<CollectionRecord> records) implements Step {}

  /** The directory must choose the nodes of a new collection, and commit it. */
  record Found(CreateCollection operation) implements Step {}

  /** Bounds a collection's record, which keeps each name that has ever stood for it. */
  private static final int MAX_NAME_COUNT = 10_000;

  private final CollectionTable collections;
  private final long startVersion;
  private final long nextVersion;
  private final boolean hasEqualEffect;

  private CatalogRules(
      CollectionTable collections, long startVersion, long nextVersion, boolean hasEqualEffect) {
    this.hasEqualEffect = hasEqualEffect;
    this.collections = collections;
    this.startVersion = startVersion;
    this.nextVersion = nextVersion;
  }

  /**
   * @param nextVersion exceeds every version in {@code collections}
   * @param hasEqualEffect false if no equal operation has taken effect since the request's start
   */
  static Step chooseStep(
      CollectionTable collections,
      CatalogRequest request,
      long nextVersion,
      boolean hasEqualEffect) {
    if (request.operation().isChange() && request.startVersion() == 0) {
      return new Restart(/* isStale= */ false);
    }
    var rules = new CatalogRules(collections, request.startVersion(), nextVersion, hasEqualEffect);
    NameBinding binding = collections.getBinding(request.operation().name());
    return switch (request.operation()) {
      case ReadCollections _ -> new Finish();
      case CreateCollection create -> rules.createCollection(binding, create);
      case DeleteCollection _ -> rules.deleteCollection(binding);
      case DeclareField declare -> rules.declareField(binding, declare.field());
      case SetAlias set -> rules.setAlias(binding, set.targetName());
      case DeleteAlias _ -> rules.deleteAlias(binding);
    };
  }

  private Step createCollection(NameBinding binding, CreateCollection create) {
    if (!binding.isBound()) {
      return hasTakenEffect(binding)
          ? refuseAsConflict("name=%s was created and deleted during this request", binding.name())
          : new Found(create);
    }
    CollectionRecord record = collections.getRecord(binding.collectionId());
    if (isAlias(binding)) {
      return refuseAsConflict(
          "name=%s is an alias of collection %s", binding.name(), record.name());
    }
    if (!hasOptions(record, create.options())) {
      CollectionSpec spec = record.spec();
      return refuseAsConflict(
          "collection %s exists with dimension=%d, metric=%s, shard_count=%d, partition_key=%s and"
              + " fields=%s",
          record.name(),
          spec.dimension(),
          spec.metric(),
          spec.shardCount(),
          String.valueOf(spec.getPartitionKeyName()),
          record.fields().declared().list().stream()
              .map(field -> field.key() + ":" + field.type())
              .toList());
    }
    return record.settledVersion() == 0 ? new Wait() : waitForFences(binding, new Finish());
  }

  /** A field that was declared later may be named or omitted. */
  private static boolean hasOptions(CollectionRecord record, CollectionOptions options) {
    CollectionSpec spec = record.spec();
    return spec.dimension() == options.dimension()
        && spec.metric() == options.metric()
        && Objects.equals(spec.partitionKey(), options.findPartitionField())
        && (options.shardCount() == 0 || options.shardCount() == spec.shardCount())
        && options.fields().list().containsAll(record.fields().initial().list())
        && record.fields().declared().list().containsAll(options.fields().list());
  }

  private Step deleteCollection(NameBinding binding) {
    if (binding.collectionId() == CollectionSpec.DEFAULT_ID && !isAlias(binding)) {
      return refuseAsConflict("collection %s cannot be deleted", binding.name());
    }
    if (hasTakenEffect(binding)) {
      return waitForFences(binding, new Finish());
    }
    if (!binding.isBound()) {
      return waitForFences(binding, refuseAsAbsent("collection", binding.name()));
    }
    CollectionRecord record = collections.getRecord(binding.collectionId());
    if (isAlias(binding)) {
      return refuseAsConflict(
          "name=%s is an alias of collection %s; delete the alias, or name the collection",
          binding.name(), record.name());
    }
    List<String> aliases = collections.findAliases(record);
    return aliases.isEmpty()
        ? bindName(binding, NameBinding.NO_COLLECTION)
        : refuseAsConflict("collection %s is the target of the aliases %s", record.name(), aliases);
  }

  private Step declareField(NameBinding binding, Field field) {
    CollectionRecord former = hasChanged(binding) ? findDeclaringTarget(binding, field) : null;
    if (former != null) {
      return field.equals(former.fields().pending()) || former.hasUnsettledFields()
          ? new Wait()
          : new Finish();
    }
    if (!binding.isBound()) {
      return refuseAsAbsent("collection or alias", binding.name());
    }
    if (hasChanged(binding)) {
      return new Restart(/* isStale= */ false);
    }
    CollectionRecord record = collections.getRecord(binding.collectionId());
    FieldDeclarations fields = record.fields();
    Field declared = fields.declared().find(field.key());
    if (declared != null && !declared.equals(field)) {
      return refuseAsConflict(
          "field %s of collection %s already has type=%s",
          field.key(), record.name(), declared.type());
    }
    if (record.hasUnsettledFields()) {
      return new Wait();
    }
    if (declared != null) {
      return new Finish();
    }
    if (record.getImport().canAbort()) {
      // The check of the stored payloads would miss the staged ones.
      return refuseAsConflict(
          "an import is loading collection %s; declare field %s when that has ended",
          record.name(), field.key());
    }
    Conflict conflict = fields.conflict();
    if (conflict != null && conflict.field().equals(field) && conflict.version() > startVersion) {
      return new Refuse(ErrorCode.CONFLICT, conflict.message());
    }
    if (fields.declared().list().size() == Fields.MAX_COUNT) {
      return new Refuse(
          ErrorCode.INVALID_ARGUMENT,
          "collection %s has %d fields, which is the limit"
              .formatted(record.name(), Fields.MAX_COUNT));
    }
    return fields.pending() == null
        ? new Commit(List.of(record.withFields(nextVersion, fields.withPending(field))))
        : new Wait();
  }

  /**
   * Returns a collection that the name has left since the start, and that has {@code field}. The
   * declaration may have begun there, so it must not reach the name's next collection too.
   */
  private @Nullable CollectionRecord findDeclaringTarget(NameBinding binding, Field field) {
    return collections
        .streamRecords()
        .filter(record -> record.state() == CollectionRecord.State.ACTIVE)
        .filter(record -> record.fields().getEnforced().list().contains(field))
        .filter(record -> hasDeparture(record, binding.name(), startVersion))
        .findFirst()
        .orElse(null);
  }

  private Step setAlias(NameBinding binding, String targetName) {
    if (binding.isBound() && !isAlias(binding)) {
      return refuseAsConflict("name=%s is a collection, not an alias", binding.name());
    }
    NameBinding target = collections.getBinding(targetName);
    if (!target.isBound() && !(hasTakenEffect(binding) && hasChanged(target))) {
      return refuseAsAbsent("collection", targetName);
    }
    if (target.isBound() && isAlias(target)) {
      return new Refuse(
          ErrorCode.INVALID_ARGUMENT,
          "collection=%s is an alias; the target of an alias must be a collection"
              .formatted(targetName));
    }
    if (hasTakenEffect(binding) || binding.collectionId() == target.collectionId()) {
      return waitForFences(binding, new Finish());
    }
    List<NameBinding> names = collections.getRecord(target.collectionId()).names();
    if (names.size() >= MAX_NAME_COUNT
        && names.stream().noneMatch(each -> each.name().equals(binding.name()))) {
      return refuseAsConflict(
          "collection %s has had %d different names, which is the limit",
          targetName, MAX_NAME_COUNT);
    }
    return bindName(binding, target.collectionId());
  }

  private Step deleteAlias(NameBinding binding) {
    if (binding.isBound() && !isAlias(binding)) {
      return refuseAsConflict("name=%s is a collection, not an alias", binding.name());
    }
    if (hasTakenEffect(binding)) {
      return waitForFences(binding, new Finish());
    }
    return binding.isBound()
        ? bindName(binding, NameBinding.NO_COLLECTION)
        : waitForFences(binding, refuseAsAbsent("alias", binding.name()));
  }

  /** The old target's record gets the binding too, so that its refusals carry the new target. */
  private Step bindName(NameBinding old, int collectionId) {
    var binding = new NameBinding(old.name(), nextVersion, collectionId);
    return new Commit(
        IntStream.of(old.collectionId(), collectionId)
            .filter(id -> id != NameBinding.NO_COLLECTION)
            .mapToObj(id -> collections.getRecord(id).withBinding(binding))
            .toList());
  }

  /** Returns {@code next} once no collection that the name has left can still serve it. */
  private Step waitForFences(NameBinding binding, Step next) {
    boolean isSettled =
        collections
            .streamRecords()
            .filter(CollectionRecord::hasUnsettledFence)
            .noneMatch(record -> hasDeparture(record, binding.name(), record.settledVersion()));
    return isSettled ? next : new Wait();
  }

  /** Returns whether {@code name} has left {@code record} after {@code version}. */
  private static boolean hasDeparture(CollectionRecord record, String name, long version) {
    return record.names().stream()
        .anyMatch(
            binding ->
                binding.name().equals(name)
                    && binding.collectionId() != record.getId()
                    && binding.version() > version);
  }

  private boolean hasTakenEffect(NameBinding binding) {
    return hasEqualEffect && hasChanged(binding);
  }

  private boolean hasChanged(NameBinding binding) {
    return binding.version() > startVersion;
  }

  private boolean isAlias(NameBinding binding) {
    return !collections.getRecord(binding.collectionId()).name().equals(binding.name());
  }

  private static Step refuseAsAbsent(String kind, String name) {
    return new Refuse(ErrorCode.NOT_FOUND, "no %s has name=%s".formatted(kind, name));
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private static Step refuseAsConflict(String format, Object... arguments) {
    return new Refuse(ErrorCode.CONFLICT, format.formatted(arguments));
  }
}
