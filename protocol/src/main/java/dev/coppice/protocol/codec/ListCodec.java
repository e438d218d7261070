package dev.coppice.protocol.codec;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lists: the size, then the elements. A decoded list is unmodifiable. In a message, it lacks the
 * records that only a later release knows.
 */
record ListCodec(Member element) implements ValueCodec {
  @Override
  public void write(Object value, Output output, int depth) {
    List<?> elements = (List<?>) value;
    output.writeLength(elements.size());
    if (elements.isEmpty()) {
      return;
    }
    for (Object next : elements) {
      element.write(next, output, depth);
    }
  }

  @Override
  public Object read(Input input, int depth) {
    int elementCount = input.readElementCount();
    if (elementCount == 0) {
      return Collections.emptyList();
    }
    List<@Nullable Object> elements = new ArrayList<>(elementCount);
    for (int index = 0; index < elementCount; index++) {
      if (element.isNullable() || !element.codec().skipUnknownValue(input)) {
        elements.add(element.read(input, depth));
      }
    }
    return Collections.unmodifiableList(elements);
  }

  @Override
  public Object getDefault() {
    return List.of();
  }
}
