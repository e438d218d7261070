package dev.coppice.payload;

/** A filter names a key that is not among the fields to which it was bound. */
public final class UndeclaredFieldException extends IllegalArgumentException {
  private static final long serialVersionUID = 1;

  UndeclaredFieldException(String key, Fields fields) {
    super(
        "filter: key=%s is not a declared field of the collection; its fields are %s"
            .formatted(
                Json.quote(key),
                fields.list().stream().map(field -> Json.quote(field.key())).toList()));
  }
}
