package dev.coppice.gateway.message;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.SearchResult;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JsonResponsesTest {
  @Test
  void largeBatchIsNotCopiedIntoOneArray() {
    var result =
        new SearchResult.Exact(
            Collections.nCopies(10_000, new SearchResult.Neighbor(-1, 1.234e-37)),
            new SearchResult.Stats(1, 1, 1));
    List<SearchOutcome> outcomes =
        new ArrayList<>(Collections.nCopies(2, new SearchOutcome.Success(result)));

    ByteBuf body =
        Response.createJson(JsonResponses.encodeBatch(outcomes)).toMessage(true).content();

    assertThat(body.nioBufferCount()).isGreaterThan(body.readableBytes() / (64 << 10));
    assertThat(outcomes).isEmpty();
    String text = JsonResponses.formatResult(result);
    assertThat(body.toString(UTF_8)).isEqualTo("{\"results\":[%s,%s]}".formatted(text, text));
  }
}
