package dev.coppice.protocol.cluster;

import static java.util.Objects.requireNonNull;

import dev.coppice.payload.Field;
import dev.coppice.payload.Fields;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a collection.
 *
 * @param initial those that the collection was created with
 * @param declared those that filters may name. Every stored payload has their types.
 * @param pending a field whose type the ID shards require of new payloads while they check the old
 * @param version that at which the last declaration has ended, or 0
 * @param conflict the last declaration that an old payload has prevented
 */
public record FieldDeclarations(
    Fields initial,
    Fields declared,
    @Nullable Field pending,
    long version,
    @Nullable Conflict conflict) {
  /** A declaration that has failed at {@code version}. */
  public record Conflict(Field field, long version, String message) {}

  public static FieldDeclarations create(Fields fields) {
    return new FieldDeclarations(fields, fields, null, 0, null);
  }

  /** Returns the fields whose types a new payload must have. */
  public Fields getEnforced() {
    return pending == null ? declared : declared.with(pending);
  }

  public FieldDeclarations withPending(Field field) {
    return new FieldDeclarations(initial, declared, field, version, conflict);
  }

  public FieldDeclarations acceptPending(long newVersion) {
    return new FieldDeclarations(initial, getEnforced(), null, newVersion, conflict);
  }

  public FieldDeclarations rejectPending(long newVersion, String message) {
    return new FieldDeclarations(
        initial,
        declared,
        null,
        newVersion,
        new Conflict(requireNonNull(pending), newVersion, message));
  }
}
