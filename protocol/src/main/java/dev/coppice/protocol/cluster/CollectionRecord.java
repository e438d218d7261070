package dev.coppice.protocol.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.payload.Field;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.schema.Added;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A collection, and the names that stand or stood for it. The directory writes it, and then has the
 * collection's groups commit it; see docs/protocols/collections.md. Its versions, and those of its
 * parts, are versions of the directory's map, so they increase across all collections.
 *
 * @param fenceVersion the version at which the collection was created, or a name last left it. A
 *     request that was routed by an earlier version is refused.
 * @param settledVersion every group has committed the changes up to this version that concern it
 * @param names the latest binding, as of this version, of each name that has stood for it
 */
@Added
public record CollectionRecord(
    CollectionSpec spec,
    String name,
    long version,
    long fenceVersion,
    long settledVersion,
    State state,
    List<NameBinding> names,
    FieldDeclarations fields,
    @Nullable BulkImport lastImport)
    implements Fact {
  /** The stages of a collection's life. */
  public enum State {
    ACTIVE,
    /** It has lost its name, and its groups are committing that. */
    DELETING,
    /**
     * The nodes remove the replicas. The record, and later {@link ForgottenCollections}, keeps old
     * maps from reviving them.
     */
    DELETED
  }

  /** The version of the default collection's record until its first change. No map sends it. */
  public static final long IMPLICIT_VERSION = 1;

  private static final long BASE_BYTES = 384;

  /** The objects of a field or a binding, without its text. */
  private static final long ELEMENT_BYTES = 64;

  public static CollectionRecord createDefault(ClusterSettings settings) {
    return create(
            settings.getDefaultCollection(),
            CollectionSpec.DEFAULT_NAME,
            Fields.NONE,
            IMPLICIT_VERSION)
        .settle(IMPLICIT_VERSION, IMPLICIT_VERSION);
  }

  public static CollectionRecord create(
      CollectionSpec spec, String name, Fields fields, long version) {
    return new CollectionRecord(
        spec,
        name,
        version,
        version,
        0,
        State.ACTIVE,
        List.of(new NameBinding(name, version, spec.id())),
        FieldDeclarations.create(fields),
        null);
  }

  /** Returns the one with the higher version. */
  public static @Nullable CollectionRecord chooseLater(
      @Nullable CollectionRecord first, @Nullable CollectionRecord second) {
    return first == null || (second != null && second.version > first.version) ? second : first;
  }

  public int getId() {
    return spec.id();
  }

  public boolean isDeleted() {
    return state == State.DELETED;
  }

  /** Returns about the size on the heap, which exceeds the encoded size. */
  public long estimateBytes() {
    long byteCount = BASE_BYTES + name.length();
    for (NameBinding binding : names) {
      byteCount += ELEMENT_BYTES + binding.name().length();
    }
    for (Fields each : List.of(fields.initial(), fields.getEnforced())) {
      for (Field field : each.list()) {
        byteCount += ELEMENT_BYTES + field.key().getBytes(UTF_8).length;
      }
    }
    return byteCount;
  }

  /** Returns the last record of a collection whose own records of its deletion are forgotten. */
  public CollectionRecord createTombstone(long newVersion) {
    return withBinding(new NameBinding(name, version + 1, NameBinding.NO_COLLECTION))
        .settle(newVersion, newVersion);
  }

  /** Returns whether a request that was routed by {@code routeVersion} must be routed again. */
  public boolean fences(long routeVersion) {
    return state != State.ACTIVE || (routeVersion != 0 && routeVersion < fenceVersion);
  }

  /** Returns whether some cell or ID shard may not have committed the fence. */
  public boolean hasUnsettledFence() {
    return fenceVersion > settledVersion;
  }

  /** Returns whether some ID shard may not have committed the outcome of a declaration. */
  public boolean hasUnsettledFields() {
    return fields.version() > settledVersion;
  }

  /** Returns the next record, of the version of {@code binding}. */
  public CollectionRecord withBinding(NameBinding binding) {
    List<NameBinding> newNames =
        Stream.concat(
                names.stream().filter(old -> !old.name().equals(binding.name())),
                Stream.of(binding))
            .toList();
    return new CollectionRecord(
        spec,
        name,
        binding.version(),
        binding.collectionId() == getId() ? fenceVersion : binding.version(),
        settledVersion,
        binding.name().equals(name) ? State.DELETING : state,
        newNames,
        fields,
        lastImport);
  }

  public CollectionRecord withFields(long newVersion, FieldDeclarations newFields) {
    return new CollectionRecord(
        spec, name, newVersion, fenceVersion, settledVersion, state, names, newFields, lastImport);
  }

  /** Returns the latest import by files, or {@link BulkImport#NONE}. */
  public BulkImport getImport() {
    return lastImport == null ? BulkImport.NONE : lastImport;
  }

  public CollectionRecord withImport(long newVersion, BulkImport newImport) {
    return new CollectionRecord(
        spec, name, newVersion, fenceVersion, settledVersion, state, names, fields, newImport);
  }

  /** Returns the record that follows once the groups have committed {@code committedVersion}. */
  public CollectionRecord settle(long newVersion, long committedVersion) {
    boolean isGone = state == State.DELETING && committedVersion >= fenceVersion;
    return new CollectionRecord(
        spec,
        name,
        newVersion,
        fenceVersion,
        committedVersion,
        isGone ? State.DELETED : state,
        names,
        isGone ? FieldDeclarations.create(Fields.NONE) : fields,
        isGone ? null : lastImport);
  }
}
