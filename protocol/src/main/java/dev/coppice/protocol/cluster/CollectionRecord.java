package dev.coppice.protocol.cluster;

import dev.coppice.payload.Fields;
import dev.coppice.protocol.codec.Added;
import java.util.List;

/**
 * A collection, and the names that stand or stood for it. The directory writes it, and then has
 * every cell and ID shard of the collection commit it; see docs/protocols/collections.md.
 *
 * @param fenceVersion the version at which the collection was created, or a name last left it. A
 *     request that was routed by an earlier version is refused.
 * @param names the latest binding, as of this version, of each name that has stood for it
 */
@Added
public record CollectionRecord(
    CollectionSpec spec,
    String name,
    long version,
    long fenceVersion,
    State state,
    List<NameBinding> names,
    FieldDeclarations fields)
    implements Fact {
  /** Whether all groups of the collection have committed the last change, and what that was. */
  public enum State {
    CREATING,
    READY,
    UPDATING,
    DELETING,
    /** The nodes remove the replicas. The record stays, so that no old map can revive them. */
    DELETED
  }

  /** Returns the record that every map has of the default collection until that changes. */
  public static CollectionRecord createDefault(ClusterSettings settings) {
    String name = CollectionSpec.DEFAULT_NAME;
    return new CollectionRecord(
        settings.getDefaultCollection(),
        name,
        1,
        1,
        State.READY,
        List.of(new NameBinding(name, 1, CollectionSpec.DEFAULT_ID)),
        FieldDeclarations.create(Fields.NONE));
  }

  public int getId() {
    return spec.id();
  }

  public boolean isDeleted() {
    return state == State.DELETED;
  }
}
