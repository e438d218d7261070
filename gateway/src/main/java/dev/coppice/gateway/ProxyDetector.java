package dev.coppice.gateway;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.util.NetUtil;
import java.net.InetSocketAddress;
import java.util.List;

/** Recognizes a request that a proxy has forwarded, and so may also have sent to another node. */
final class ProxyDetector {
  private static final List<String> FORWARDING_HEADERS =
      List.of(
          "Via",
          "Forwarded",
          "X-Forwarded-For",
          "X-Forwarded-Host",
          "X-Forwarded-Proto",
          "X-Real-IP");

  private ProxyDetector() {}

  /**
   * Returns whether {@code headers} have a forwarding header, or a {@code Host} other than this
   * node. By default nginx adds no such header, but sends the name of its upstream group as the
   * host.
   */
  static boolean isProxied(
      HttpHeaders headers, InetSocketAddress localAddress, String advertisedHost) {
    String authority = headers.get(HttpHeaderNames.HOST);
    return FORWARDING_HEADERS.stream().anyMatch(headers::contains)
        || (authority != null && !isOwnAuthority(authority, localAddress, advertisedHost));
  }

  private static boolean isOwnAuthority(
      String authority, InetSocketAddress localAddress, String advertisedHost) {
    String portSuffix = ":" + localAddress.getPort();
    if (!authority.endsWith(portSuffix)) {
      return false;
    }
    String host = authority.substring(0, authority.length() - portSuffix.length());
    return host.equalsIgnoreCase(advertisedHost)
        || (host.equalsIgnoreCase("localhost") && localAddress.getAddress().isLoopbackAddress())
        || localAddress.getAddress().equals(NetUtil.createInetAddressFromIpAddressString(host));
  }
}
