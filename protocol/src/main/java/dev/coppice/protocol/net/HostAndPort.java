package dev.coppice.protocol.net;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An address in the form {@code host:port}, or {@code [host]:port} for an IPv6 literal. */
public record HostAndPort(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("(?:\\[([^\\]\\s]+)\\]|([^:/\\[\\]\\s]+)):([0-9]{1,5})");
  private static final int MAX_PORT = 65_535;

  /** Parses {@code address}, or throws {@link IllegalArgumentException}. */
  public static HostAndPort parse(String address) {
    Matcher matcher = SYNTAX.matcher(address);
    if (!matcher.matches() || Integer.parseInt(matcher.group(3)) > MAX_PORT) {
      throw new IllegalArgumentException(
          "address=\"%s\" is not HOST:PORT with a port up to %d".formatted(address, MAX_PORT));
    }
    return new HostAndPort(
        matcher.group(matcher.group(1) != null ? 1 : 2), Integer.parseInt(matcher.group(3)));
  }

  /** Looks up the host, which blocks unless it is an IP literal. */
  public InetSocketAddress resolve() throws UnknownHostException {
    return resolve(0);
  }

  /** The same, but returns the host's address at {@code index}, modulo their number. */
  InetSocketAddress resolve(int index) throws UnknownHostException {
    InetAddress[] addresses = InetAddress.getAllByName(host);
    return new InetSocketAddress(addresses[Math.floorMod(index, addresses.length)], port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
