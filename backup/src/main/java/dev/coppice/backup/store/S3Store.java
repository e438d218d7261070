package dev.coppice.backup.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects of an S3 bucket whose keys start with {@code rootPrefix}. */
final class S3Store implements ObjectStore {
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final S3Client client;
  private final String bucket;
  private final String rootPrefix;
  private final Duration retryTimeout;

  S3Store(S3Client client, String bucket, String rootPrefix, Duration retryTimeout) {
    this.retryTimeout = retryTimeout;
    this.client = client;
    this.bucket = bucket;
    this.rootPrefix = rootPrefix;
  }

  @Override
  public void putObject(String key, byte[] bytes, int byteCount) {
    var _ =
        runRequest(
            "write",
            key,
            () ->
                client.putObject(
                    request -> request.bucket(bucket).key(rootPrefix + key),
                    RequestBody.fromContentProvider(
                        () -> new ByteArrayInputStream(bytes, 0, byteCount),
                        byteCount,
                        "application/octet-stream")));
  }

  @Override
  public byte @Nullable [] readObject(String key, int offset, int maxByteCount) {
    String range = "bytes=" + offset + "-" + ((long) offset + maxByteCount - 1);
    return runRequest("read", key, () -> readRange(key, range)).orElse(null);
  }

  private Optional<byte[]> readRange(String key, String range) {
    try {
      return Optional.of(
          client
              .getObjectAsBytes(
                  request -> request.bucket(bucket).key(rootPrefix + key).range(range))
              .asByteArrayUnsafe());
    } catch (NoSuchKeyException _) {
      return Optional.empty();
    } catch (S3Exception e) {
      if (e.statusCode() == RANGE_NOT_SATISFIABLE) {
        return Optional.of(new byte[0]);
      }
      throw e;
    }
  }

  @Override
  public Map<String, Long> listObjects(String prefix) {
    return runRequest(
        "list",
        prefix,
        () -> {
          var sizesByKey = new TreeMap<String, Long>();
          for (S3Object object :
              client
                  .listObjectsV2Paginator(
                      request -> request.bucket(bucket).prefix(rootPrefix + prefix))
                  .contents()) {
            sizesByKey.put(object.key().substring(rootPrefix.length()), object.size());
          }
          return sizesByKey;
        });
  }

  @Override
  public void deleteObject(String key) {
    var _ =
        runRequest(
            "delete",
            key,
            () -> client.deleteObject(request -> request.bucket(bucket).key(rootPrefix + key)));
  }

  /** The SDK's own attempts last under a second, and do not cover a response that breaks off. */
  private <T> T runRequest(String action, String key, Supplier<T> request) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return request.get();
      } catch (SdkException e) {
        boolean isRefusal =
            e instanceof S3Exception refusal
                && refusal.statusCode() < HttpStatusCode.INTERNAL_SERVER_ERROR
                && !refusal.isThrottlingException();
        if (isRefusal
            || Thread.currentThread().isInterrupted()
            || System.nanoTime() - startNanos >= retryTimeout.toNanos()) {
          throw createFailure(action, key, e);
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }

  @Override
  public void close() {
    client.close();
  }

  /** Omits the text of a server's refusal, which can quote the request's credentials. */
  private UncheckedIOException createFailure(String action, String key, SdkException cause) {
    String reason =
        cause instanceof S3Exception refusal
            ? "the server has answered with status=%d, code=%s"
                .formatted(refusal.statusCode(), refusal.awsErrorDetails().errorCode())
            : String.valueOf(cause.getMessage());
    return new UncheckedIOException(
        "cannot %s s3://%s/%s%s: %s".formatted(action, bucket, rootPrefix, key, reason),
        new IOException(reason));
  }
}
