package dev.coppice.cli.points;

import static dev.coppice.protocol.message.ErrorCode.OVERLOADED;
import static dev.coppice.protocol.message.ErrorCode.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.PointBatch;
import dev.coppice.formats.writer.PartWriter;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.message.CoppiceException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class PartExporterTest {
  @Test
  void waitForACursorUsesNoAttempts(@TempDir Path directory) throws Exception {
    var errors = new ArrayDeque<>(List.of(OVERLOADED, OVERLOADED, OVERLOADED, UNAVAILABLE));
    PartExporter.ShardSource source =
        (_, consumer) -> {
          consumer.accept(new PointBatch(new long[] {7}, new float[] {1}));
          if (!errors.isEmpty()) {
            throw new CoppiceException(errors.remove(), "injected");
          }
        };
    var progress = new AtomicLong();

    try (var writer = new PartWriter(directory.resolve("parts"), 1, 1, 1, Fields.NONE, false)) {
      new PartExporter(source, writer, progress::addAndGet).exportParts(1);

      assertThat(writer.getPointCount()).isEqualTo(1);
    }
    assertThat(errors).isEmpty();
    assertThat(progress).hasValue(1);
  }
}
