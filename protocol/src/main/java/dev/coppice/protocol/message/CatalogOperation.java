package dev.coppice.protocol.message;

import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.Ids;
import java.util.List;
import java.util.regex.Pattern;

/** A read or a change of the collections, their fields and their aliases. */
public sealed interface CatalogOperation {
  Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_.-]{0,127}");

  /** The collection or alias that the operation concerns. */
  String name();

  /** Throws a {@link CoppiceException} if an argument is invalid in any cluster. */
  default void checkArguments() {
    checkName(name());
  }

  default boolean isChange() {
    return true;
  }

  /** Throws a {@link CoppiceException} unless a collection or an alias may have {@code name}. */
  static void checkName(String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw Limits.createInvalidArgument(
          "name=%s must be 1 to 128 ASCII letters, digits, '_', '-' or '.', and start with a letter or digit"
              .formatted(name));
    }
  }

  /** Reads the collection that {@code name} stands for, or with {@code isList} all of them. */
  record ReadCollections(String name, boolean isList) implements CatalogOperation {
    public static final ReadCollections ALL =
        new ReadCollections(CollectionSpec.DEFAULT_NAME, true);

    @Override
    public boolean isChange() {
      return false;
    }
  }

  /** Creates a collection, unless it exists with these options. */
  record CreateCollection(String name, CollectionOptions options) implements CatalogOperation {
    private static final List<FieldType> PARTITION_TYPES =
        List.of(FieldType.GEO, FieldType.KEYWORD, FieldType.INTEGER);

    @Override
    public void checkArguments() {
      checkName(name);
      checkRange("dimension", options.dimension(), Limits.MAX_DIMENSION);
      if (options.shardCount() != 0) {
        checkRange("shard_count", options.shardCount(), Ids.MAX_SHARD_COUNT);
      }
      Field key = options.findPartitionField();
      if (options.partitionKey() != null
          && (key == null || !PARTITION_TYPES.contains(key.type()))) {
        throw Limits.createInvalidArgument(
            "partition_key=%s must be a key in fields, with one of the types %s"
                .formatted(options.partitionKey(), PARTITION_TYPES));
      }
    }

    private static void checkRange(String parameter, int value, int maxValue) {
      if (value < 1 || value > maxValue) {
        throw Limits.createInvalidArgument(
            "%s=%d is outside the range 1 to %d".formatted(parameter, value, maxValue));
      }
    }
  }

  /** Deletes a collection and its points. */
  record DeleteCollection(String name) implements CatalogOperation {}

  /** Declares a field of the collection that {@code name} stands for. */
  record DeclareField(String name, Field field) implements CatalogOperation {}

  /** Makes the alias {@code name} stand for the collection {@code targetName}. */
  record SetAlias(String name, String targetName) implements CatalogOperation {
    @Override
    public void checkArguments() {
      checkName(name);
      checkName(targetName);
    }
  }

  /** Deletes an alias, and no points. */
  record DeleteAlias(String name) implements CatalogOperation {}
}
