package dev.coppice.bench.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  @TempDir Path directory;

  @Test
  void readsEveryEventBackExactly() throws IOException {
    long[] ids = {-1, Long.MAX_VALUE};
    float[] vectors = {Float.MIN_VALUE, -0f, 7.038531e-26f, Float.MAX_VALUE};
    List<HistoryEvent> events =
        List.of(
            HistoryEvent.WriteRequest.create(1, 2, 3, ids, vectors, new IOException("line\nbreak")),
            new HistoryEvent.Get(1, 2, -1, vectors),
            new HistoryEvent.Search(
                1,
                2,
                vectors,
                2,
                true,
                ids,
                new double[] {0.1, 1e300},
                true,
                Double.POSITIVE_INFINITY,
                OptionalInt.of(4)),
            new HistoryEvent.Search(
                1, 2, vectors, 2, false, ids, new double[2], false, 0, OptionalInt.empty()),
            new HistoryEvent.Export(1, 2, ids, vectors),
            new HistoryEvent.FailedRead(1, 2, "error"),
            new HistoryEvent.Fault(1, 2, "kill", List.of("a")),
            new HistoryEvent.ClusterFailure(1, 2, "reason"));
    Path path = directory.resolve("history.jsonl");
    try (var writer = new HistoryWriter(path)) {
      events.forEach(writer::add);
      writer.finishFile();
    }
    var readEvents = new ArrayList<HistoryEvent>();
    new HistoryFile(path).readEvents(readEvents::add);
    assertThat(readEvents).usingRecursiveComparison().isEqualTo(events);
  }

  @Test
  void refusesMalformedFiles() throws IOException {
    assertRefused("does not start with", HistoryFile.HEADER.replace('1', '2'), HistoryFile.TRAILER);
    assertRefused("incomplete", HistoryFile.HEADER);
    assertRefused("incomplete", HistoryFile.HEADER, HistoryFile.TRAILER, HistoryFile.HEADER);
    for (String line :
        List.of(
            "null",
            "{\"type\":\"get\",",
            "{\"type\":\"other\"}",
            "{\"type\":\"get\",\"start_nanos\":1,\"end_nanos\":2,\"vector\":[]}",
            "{\"type\":\"get\",\"start_nanos\":1,\"end_nanos\":2,\"id\":3}",
            "{\"type\":\"get\",\"start_nanos\":2,\"end_nanos\":1,\"id\":3,\"vector\":[]}")) {
      assertRefused("line 2", HistoryFile.HEADER, line, HistoryFile.TRAILER);
    }
  }

  private void assertRefused(String expectedMessage, String... lines) throws IOException {
    var file = new HistoryFile(Files.write(directory.resolve("malformed.jsonl"), List.of(lines)));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> file.readEvents(_ -> {}))
        .withMessageContaining(expectedMessage);
  }
}
