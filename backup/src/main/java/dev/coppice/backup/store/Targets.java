package dev.coppice.backup.store;

import java.net.URL;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A target is a directory, or {@code s3://BUCKET/PREFIX}. */
public final class Targets {
  private static final Pattern S3_TARGET =
      Pattern.compile("s3://([A-Za-z0-9][\\w.-]*)((?:/(?!\\.\\.?(?:/|$))[\\w.=-]+)*)/?");
  private static final Pattern URL = Pattern.compile("(?is)[a-z][a-z0-9+.-]*:/.*");

  private Targets() {}

  /** Returns the form of {@code target} that does not depend on the working directory. */
  public static String resolveTarget(String target) {
    if (S3_TARGET.matcher(target).matches()) {
      return target;
    }
    if (target.isEmpty() || URL.matcher(target).matches()) {
      // The value is omitted, because a URL can contain credentials.
      throw new IllegalArgumentException(
          "the target must be a directory or s3://BUCKET/PREFIX, where BUCKET and PREFIX consist of"
              + " ASCII letters, digits, '_', '.', '-' and, in PREFIX, '=' and '/'");
    }
    return Path.of(target).toAbsolutePath().toString();
  }

  /** Opens {@code target}. The endpoint and credentials of S3 are those of this process. */
  public static ObjectStore openStore(String target) {
    return openStore(target, System.getenv());
  }

  public static ObjectStore openStore(String target, Map<String, String> environment) {
    return openStore(target, environment, Duration.ZERO);
  }

  /** A request that S3 fails to answer is repeated for {@code retryTimeout}. */
  public static ObjectStore openStore(
      String target, Map<String, String> environment, Duration retryTimeout) {
    Matcher matcher = S3_TARGET.matcher(target);
    if (!matcher.matches()) {
      return new DirectoryStore(Path.of(resolveTarget(target)));
    }
    String path = matcher.group(2);
    return new S3Store(
        S3Clients.createClient(environment),
        matcher.group(1),
        path.isEmpty() ? "" : path.substring(1) + "/",
        retryTimeout);
  }
}
