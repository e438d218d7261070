package dev.coppice.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.SearchResult;
import dev.coppice.client.search.NeighborList;
import dev.coppice.gateway.message.JsonResponses;
import dev.coppice.protocol.message.CellProfile;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SearchMemoryTest {
  @ParameterizedTest
  @CsvSource({
    "a, 10000, 0, 0",
    "ж, 10000, 0, 0",
    "語, 10000, 0, 0",
    "a, 0, 1000, 0",
    "a, 0, 0, 1000"
  })
  void reservationCoversTheObjectsAndTheResponse(
      String character, int length, int scanCount, int missingCount) {
    String payload = "{\"text\":\"" + character.repeat(length) + "\"}";
    var scan =
        new CellProfile(Long.MAX_VALUE, Long.MAX_VALUE, 123_456_789, 123_456_789, 130_000, 10_000);
    var neighbors =
        new NeighborList(
            List.of(new SearchResult.Neighbor(1, 0)),
            List.of(payload),
            Collections.nCopies(scanCount, scan),
            true,
            null);
    var result =
        new SearchResult.Partial(
            neighbors,
            new SearchResult.Stats(1, 1, 1),
            Collections.nCopies(missingCount, Long.MAX_VALUE),
            0);

    long objectBytes = 2L * length + 56L * scanCount + 28L * missingCount;
    long fixedBytes = 300;
    assertThat(SearchMemory.estimateDetailBytes(result) + fixedBytes)
        .isGreaterThan(objectBytes + JsonResponses.encodeResult(result).readableBytes());
  }
}
