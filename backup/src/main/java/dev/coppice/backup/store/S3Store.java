package dev.coppice.backup.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects of an S3 bucket whose keys start with {@code rootPrefix}. */
final class S3Store implements ObjectStore {
  private static final int RANGE_NOT_SATISFIABLE = 416;

  private final S3Client client;
  private final String bucket;
  private final String rootPrefix;

  S3Store(S3Client client, String bucket, String rootPrefix) {
    this.client = client;
    this.bucket = bucket;
    this.rootPrefix = rootPrefix;
  }

  @Override
  public void putObject(String key, byte[] bytes, int byteCount) {
    try {
      client.putObject(
          request -> request.bucket(bucket).key(rootPrefix + key),
          RequestBody.fromContentProvider(
              () -> new ByteArrayInputStream(bytes, 0, byteCount),
              byteCount,
              "application/octet-stream"));
    } catch (SdkException e) {
      throw createFailure("write", key, e);
    }
  }

  @Override
  public byte @Nullable [] readObject(String key, int offset, int maxByteCount) {
    String range = "bytes=" + offset + "-" + ((long) offset + maxByteCount - 1);
    try {
      return client
          .getObjectAsBytes(request -> request.bucket(bucket).key(rootPrefix + key).range(range))
          .asByteArrayUnsafe();
    } catch (NoSuchKeyException _) {
      return null;
    } catch (SdkException e) {
      if (e instanceof S3Exception refusal && refusal.statusCode() == RANGE_NOT_SATISFIABLE) {
        return new byte[0];
      }
      throw createFailure("read", key, e);
    }
  }

  @Override
  public Map<String, Long> listObjects(String prefix) {
    var sizesByKey = new TreeMap<String, Long>();
    try {
      for (S3Object object :
          client
              .listObjectsV2Paginator(request -> request.bucket(bucket).prefix(rootPrefix + prefix))
              .contents()) {
        sizesByKey.put(object.key().substring(rootPrefix.length()), object.size());
      }
    } catch (SdkException e) {
      throw createFailure("list", prefix, e);
    }
    return sizesByKey;
  }

  @Override
  public void deleteObject(String key) {
    try {
      client.deleteObject(request -> request.bucket(bucket).key(rootPrefix + key));
    } catch (SdkException e) {
      throw createFailure("delete", key, e);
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
