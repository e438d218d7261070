package dev.coppice.formats.input;

import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The points of a file.
 *
 * @param ids the function from row index to id, or null if the file has no ids
 * @param payloads null if no row has one
 */
public record FileContent(
    Matrix vectors, @Nullable LongUnaryOperator ids, @Nullable PayloadLines payloads) {
  public FileContent(Matrix vectors, @Nullable LongUnaryOperator ids) {
    this(vectors, ids, null);
  }
}
