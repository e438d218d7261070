package dev.coppice.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.WriteMessage.ClockReply;
import dev.coppice.raft.ClockDrift;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The header with which an HTTP caller proves that it had not stopped waiting at some time. A token
 * is a reading of one node's monotonic clock; another node asks that one for the token's age.
 */
final class WriteTokens {
  static final String HEADER = "Coppice-Write-Token";

  /** The value with which a caller that has no token asks for one. */
  static final String INITIAL_TOKEN = "0".repeat(48);

  private static final Pattern TOKEN =
      Pattern.compile("([0-9a-f]{16})([0-9a-f]{16})([0-7][0-9a-f]{15})");

  private WriteTokens() {}

  static String formatToken(ClockReply reading) {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(reading.nodeId())
        + hex.toHexDigits(reading.clockId())
        + hex.toHexDigits(reading.nanos());
  }

  /** Throws {@code INVALID_ARGUMENT} unless {@code text} is a result of {@link #formatToken}. */
  static ClockReply parseToken(String text) {
    Matcher matcher = TOKEN.matcher(text);
    if (!matcher.matches()) {
      throw Limits.createInvalidArgument(
          "%s=%s is not the value of that header in a response".formatted(HEADER, text));
    }
    return new ClockReply(
        HexFormat.fromHexDigitsToLong(matcher.group(1)),
        HexFormat.fromHexDigitsToLong(matcher.group(2)),
        HexFormat.fromHexDigitsToLong(matcher.group(3)));
  }

  /**
   * Returns a {@link System#nanoTime} at or after which {@code token} was issued. It is empty if
   * the issuing node has restarted or does not answer.
   */
  static CompletableFuture<OptionalLong> findIssueNanos(
      ClockReply token, NodeAccess node, Cluster cluster) {
    long startNanos = System.nanoTime();
    ClockReply localReading = node.readClock();
    boolean isLocal = localReading != null && localReading.nodeId() == token.nodeId();
    return (isLocal ? completedFuture(localReading) : cluster.readClock(token.nodeId()))
        .handle(
            (reading, _) -> {
              if (reading == null
                  || reading.clockId() != token.clockId()
                  || reading.nanos() < token.nanos()) {
                return OptionalLong.empty();
              }
              long ageNanos = reading.nanos() - token.nanos();
              return OptionalLong.of(
                  startNanos - (isLocal ? ageNanos : ClockDrift.computeMaxNanos(ageNanos)));
            });
  }
}
