package dev.coppice.gateway.message;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientClosedException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.Test;

final class ApiErrorTest {
  @Test
  void requestOnTheClientOfAFormerNodeIsUnavailable() {
    ApiError error = ApiError.fromFailure(new CompletionException(new ClientClosedException()));

    assertThat(error.status()).isEqualTo(503);
    assertThat(error.code()).isEqualTo("UNAVAILABLE");
  }
}
