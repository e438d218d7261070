package dev.coppice.protocol.cluster;

import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.schema.Added;
import java.util.Arrays;
import java.util.List;

/**
 * Replaces the records of collections that were deleted long ago: all with an id below {@code
 * idLimit}, except {@code keptIds}. The directory writes it, from {@link
 * FeatureLevel#VERSIONED_CATALOG} on.
 *
 * @param version a version of the directory's map, above those of the records that it replaces
 * @param keptIds sorted
 */
@Added
public record ForgottenCollections(long version, int idLimit, int[] keptIds) implements Fact {
  public static final ForgottenCollections NONE = new ForgottenCollections(0, 0, new int[0]);

  public boolean contains(int collectionId) {
    return collectionId > CollectionSpec.DEFAULT_ID
        && collectionId < idLimit
        && Arrays.binarySearch(keptIds, collectionId) < 0;
  }

  /** Returns a record that says no more than that the collection is deleted. */
  public CollectionRecord createPlaceholder(int collectionId) {
    return new CollectionRecord(
        new CollectionSpec(collectionId, 1, Metric.EUCLIDEAN, 1, null),
        "with id=" + collectionId,
        version,
        version,
        version,
        CollectionRecord.State.DELETED,
        List.of(),
        FieldDeclarations.create(Fields.NONE),
        null);
  }
}
