package dev.coppice.backup.store;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseBytes;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteMarkerEntry;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectVersionsResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectVersion;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/** The objects of an S3 bucket whose keys start with {@code rootPrefix}. */
final class S3Store implements ObjectStore {
  private record Version(String key, String versionId, boolean isDeleteMarker) {}

  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int NOT_IMPLEMENTED = 501;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private final S3Client client;
  private final String bucket;
  private final String rootPrefix;
  private final Duration retryTimeout;

  /** Whether a response has named a version, which shows that the bucket has had versioning. */
  private volatile boolean hasSeenVersion;

  S3Store(S3Client client, String bucket, String rootPrefix, Duration retryTimeout) {
    this.retryTimeout = retryTimeout;
    this.client = client;
    this.bucket = bucket;
    this.rootPrefix = rootPrefix;
  }

  @Override
  public void putObject(String key, byte[] bytes, int byteCount) {
    // A bucket with a default retention period refuses an upload without a checksum.
    String checksum = computeMd5(bytes, byteCount);
    var _ =
        runRequest(
            "write",
            key,
            () ->
                client.putObject(
                    request -> request.bucket(bucket).key(rootPrefix + key).contentMD5(checksum),
                    RequestBody.fromContentProvider(
                        () -> new ByteArrayInputStream(bytes, 0, byteCount),
                        byteCount,
                        "application/octet-stream")));
  }

  private static String computeMd5(byte[] bytes, int byteCount) {
    try {
      return Md5Utils.md5AsBase64(new ByteArrayInputStream(bytes, 0, byteCount));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public byte @Nullable [] readObject(String key, int offset, int maxByteCount) {
    String range = "bytes=" + offset + "-" + ((long) offset + maxByteCount - 1);
    return runRequest("read", key, () -> readRange(key, range)).orElse(null);
  }

  private Optional<byte[]> readRange(String key, String range) {
    try {
      ResponseBytes<GetObjectResponse> object =
          client.getObjectAsBytes(
              request -> request.bucket(bucket).key(rootPrefix + key).range(range));
      recordVersion(object.response().versionId());
      return Optional.of(object.asByteArrayUnsafe());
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
    recordVersion(
        runRequest(
                "delete",
                key,
                () -> client.deleteObject(request -> request.bucket(bucket).key(rootPrefix + key)))
            .versionId());
  }

  private void recordVersion(@Nullable String versionId) {
    if (versionId != null && !versionId.equals("null")) {
      hasSeenVersion = true;
    }
  }

  /** A key is written only once, so one that had a version and is absent later stays deleted. */
  @Override
  public List<DeletedObject> listDeletedObjects(String prefix) {
    List<Version> versions = runRequest("list the versions of", prefix, () -> listVersions(prefix));
    Set<String> existingKeys = versions.isEmpty() ? Set.of() : listObjects(prefix).keySet();
    var objectsByKey = new TreeMap<String, DeletedObject>();
    for (Version version : versions) {
      if (!existingKeys.contains(version.key())) {
        DeletedObject object =
            objectsByKey.computeIfAbsent(
                version.key(), key -> new DeletedObject(key, new ArrayList<>(), new ArrayList<>()));
        (version.isDeleteMarker() ? object.deleteMarkerIds() : object.versionIds())
            .add(version.versionId());
      }
    }
    return List.copyOf(objectsByKey.values());
  }

  /** A bucket without versioning needs neither this request nor the permission for it. */
  private List<Version> listVersions(String prefix) {
    var versions = new ArrayList<Version>();
    try {
      for (ListObjectVersionsResponse page :
          client.listObjectVersionsPaginator(
              request -> request.bucket(bucket).prefix(rootPrefix + prefix))) {
        for (ObjectVersion each : page.versions()) {
          versions.add(
              new Version(each.key().substring(rootPrefix.length()), each.versionId(), false));
        }
        for (DeleteMarkerEntry each : page.deleteMarkers()) {
          versions.add(
              new Version(each.key().substring(rootPrefix.length()), each.versionId(), true));
        }
      }
    } catch (S3Exception e) {
      if (hasSeenVersion || !isRefusal(e)) {
        throw e;
      }
    }
    return versions;
  }

  /** The delete markers come last, because the object would exist again without them. */
  @Override
  public Optional<String> tryEraseObject(DeletedObject object) {
    String key = object.key();
    String action = "delete a version of";
    return runRequest(
        action,
        key,
        () -> {
          try {
            Stream.concat(object.versionIds().stream(), object.deleteMarkerIds().stream())
                .forEachOrdered(
                    versionId ->
                        client.deleteObject(
                            request ->
                                request.bucket(bucket).key(rootPrefix + key).versionId(versionId)));
            return Optional.empty();
          } catch (S3Exception e) {
            if (!isRefusal(e)) {
              throw e;
            }
            return Optional.of(String.valueOf(createFailure(action, key, e).getMessage()));
          }
        });
  }

  private static boolean isRefusal(SdkException failure) {
    return failure instanceof S3Exception refusal
        && (refusal.statusCode() < HttpStatusCode.INTERNAL_SERVER_ERROR
            || refusal.statusCode() == NOT_IMPLEMENTED)
        && !refusal.isThrottlingException();
  }

  /** The SDK's own attempts last under a second, and do not cover a response that breaks off. */
  private <T> T runRequest(String action, String key, Supplier<T> request) {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return request.get();
      } catch (SdkException e) {
        if (isRefusal(e)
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
