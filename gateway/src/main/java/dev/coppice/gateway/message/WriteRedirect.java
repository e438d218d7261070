package dev.coppice.gateway.message;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The query of the URL to which a write without a token is redirected. Only a caller that still
 * waits can follow a redirect, so the request that has this query proves what a token proves.
 *
 * @param attempt 1 after the request without a token, and 1 more after each stale token
 * @param path the path of the redirected request; see {@link #restorePath}
 */
public record WriteRedirect(String token, int attempt, String path) {
  public static final int STATUS = 307;

  /**
   * A contended write needs three attempts, and one more if its caller stalls and misses its turn.
   * The JDK's client follows no more redirects than that.
   */
  private static final int MAX_ATTEMPT = 4;

  private static final String TOKEN_PARAMETER = "write_token";
  private static final String ATTEMPT_PARAMETER = "attempt";
  private static final String PATH_PARAMETER = "path";

  /** Returns null unless the query of {@code target} is one that {@link #formatLocation} gives. */
  static @Nullable WriteRedirect parse(QueryStringDecoder target) {
    try {
      Map<String, List<String>> parameters = target.parameters();
      if (parameters.size() != 3) {
        return null;
      }
      int attempt = Integer.parseInt(getValue(parameters, ATTEMPT_PARAMETER));
      return attempt < 1 || attempt > MAX_ATTEMPT
          ? null
          : new WriteRedirect(
              getValue(parameters, TOKEN_PARAMETER), attempt, getValue(parameters, PATH_PARAMETER));
    } catch (IllegalArgumentException _) {
      return null;
    }
  }

  /**
   * Returns whether a redirect must end before its {@code Content-Length}. Without {@code -L}, curl
   * exits with 0 after any complete redirect, even with {@code --fail}, so a script would not
   * notice that nothing was stored. After a truncated one it exits with 18. With {@code -L} it
   * ignores the body.
   */
  public static boolean needsTruncatedBody(HttpRequest head) {
    return head.headers().get(HttpHeaderNames.USER_AGENT, "").startsWith("curl/");
  }

  public boolean isLastAttempt() {
    return attempt == MAX_ATTEMPT;
  }

  /** Returns only a query, which keeps the scheme, host and path that the caller has used. */
  public String formatLocation() {
    var encoder = new QueryStringEncoder("");
    encoder.addParam(TOKEN_PARAMETER, token);
    encoder.addParam(ATTEMPT_PARAMETER, String.valueOf(attempt));
    encoder.addParam(PATH_PARAMETER, path);
    return encoder.toString();
  }

  /**
   * Returns the path that a request for {@code receivedPath} means. The JDK's HTTP clients resolve
   * a {@code Location} by RFC 2396, under which one that has only a query removes the last segment
   * of the path. Code that sends a {@code Location} unresolved has no path at all. No other path is
   * replaced, so that a proxy can still filter by path.
   */
  String restorePath(String receivedPath) {
    String parentPath = path.substring(0, path.lastIndexOf('/') + 1);
    return receivedPath.isEmpty() || receivedPath.equals(parentPath) ? path : receivedPath;
  }

  private static String getValue(Map<String, List<String>> parameters, String name) {
    List<String> values = parameters.getOrDefault(name, List.of());
    if (values.size() != 1) {
      throw new IllegalArgumentException("parameter %s has values=%s".formatted(name, values));
    }
    return values.getFirst();
  }
}
