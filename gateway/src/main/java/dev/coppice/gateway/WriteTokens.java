package dev.coppice.gateway;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.client.WriteException;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.WriteMessage.ClockReply;
import dev.coppice.raft.ClockDrift;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The header with which an HTTP caller proves that it had not stopped waiting at some time. A token
 * is a reading of one node's monotonic clock; another node asks that one for the token's age.
 */
final class WriteTokens {
  static final String HEADER = "Coppice-Write-Token";

  private static final Pattern TOKEN =
      Pattern.compile("([0-9a-f]{16})([0-9a-f]{16})([0-7][0-9a-f]{15})");

  private final NodeAccess node;

  WriteTokens(NodeAccess node) {
    this.node = node;
  }

  /** Returns null if the node is not ready, or is isolated, so that no other node could ask it. */
  @Nullable String getToken() {
    ClockReply reading = node.readClock();
    return reading == null || node.isIsolated() ? null : formatToken(reading);
  }

  /** Returns a token that no acknowledged write of the ids of {@code write} has made stale. */
  CompletableFuture<String> issueToken(Cluster cluster, Write write) {
    String token = getToken();
    return token == null
        ? CompletableFuture.failedFuture(
            new CoppiceException(
                ErrorCode.UNAVAILABLE, "the node is cut off from the cluster; try another node"))
        : completedFuture(token);
  }

  /** Runs {@code write}, without the rows whose ids may have been written since {@code token}. */
  CompletableFuture<@Nullable Void> write(
      Cluster cluster, Write write, String token, BooleanSupplier isAbandoned) {
    return findIssueNanos(parseToken(token), cluster)
        .<@Nullable Void>thenCompose(
            issueNanos -> {
              if (issueNanos.isEmpty()) {
                throw new WriteException(
                    ErrorCode.UNAVAILABLE,
                    "the node that issued the write token has restarted, was paused or does not"
                        + " answer",
                    Arrays.stream(write.ids()).distinct().toArray(),
                    new long[0],
                    /* isStale= */ true);
              }
              return cluster.write(write, new HttpWriteCaller(issueNanos.getAsLong(), isAbandoned));
            });
  }

  static String formatToken(ClockReply reading) {
    HexFormat hex = HexFormat.of();
    return hex.toHexDigits(reading.nodeId())
        + hex.toHexDigits(reading.clockId())
        + hex.toHexDigits(reading.nanos());
  }

  /** Throws {@code INVALID_ARGUMENT} unless {@code text} is a result of {@link #formatToken}. */
  private static ClockReply parseToken(String text) {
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
  private CompletableFuture<OptionalLong> findIssueNanos(ClockReply token, Cluster cluster) {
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
