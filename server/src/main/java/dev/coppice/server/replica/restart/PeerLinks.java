package dev.coppice.server.replica.restart;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.coppice.protocol.rpc.Request;
import dev.coppice.server.message.ReplicationMessage.LinkInquiry;
import dev.coppice.server.message.ReplicationMessage.LinkReply;
import dev.coppice.server.runtime.NodeContext;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Finds out which nodes reach each other, so that a leader can tell a cut link from a failed voter.
 * A wrong answer costs only a leadership transfer, a demotion or a stop permit.
 */
public final class PeerLinks {
  private static final long REFRESH_NANOS = SECONDS.toNanos(1);
  private static final long LIFETIME_NANOS = SECONDS.toNanos(3);

  /** What is known of a link. */
  enum State {
    UNKNOWN,
    UP,
    CUT
  }

  private record Link(long fromNodeId, long toNodeId) {}

  private record Result(State state, long timeNanos) {}

  private final NodeContext context;
  private final Map<Link, Result> resultsByLink = new HashMap<>();
  private final Set<Link> pendingLinks = new HashSet<>();

  /** The links that another node has reported as cut, while this one reached both ends. */
  private final Set<Link> reportedCuts = new HashSet<>();

  public PeerLinks(NodeContext context) {
    this.context = context;
  }

  /** Returns the result of a recent test, and starts the next one if it is due. */
  State pollState(long fromNodeId, long toNodeId) {
    var link = new Link(fromNodeId, toNodeId);
    Result result = resultsByLink.get(link);
    long ageNanos = result == null ? Long.MAX_VALUE : context.nanoTime() - result.timeNanos();
    if (ageNanos >= REFRESH_NANOS && pendingLinks.add(link)) {

      testLink(link, isUp -> recordResult(link, isUp));
    }
    return result == null || ageNanos > LIFETIME_NANOS ? State.UNKNOWN : result.state();
  }

  /** Returns whether a link between the node and one of {@code nodeIds} is still reported cut. */
  public boolean hasReportedCut(long nodeId, long[] nodeIds) {
    return Arrays.stream(nodeIds)
        .anyMatch(other -> isStillCut(nodeId, other) || isStillCut(other, nodeId));
  }

  /** Passes to {@code onDone} whether {@code fromNodeId} reaches {@code toNodeId} now. */
  public void checkLink(long fromNodeId, long toNodeId, Consumer<Boolean> onDone) {
    testLink(new Link(fromNodeId, toNodeId), onDone);
  }

  public void handleInquiry(LinkInquiry inquiry, Request request) {
    testLink(
        new Link(context.nodeId(), inquiry.nodeId()),
        isUp -> {
          if (isUp && inquiry.unreachingNodeId() != 0) {
            reportedCuts.add(new Link(inquiry.unreachingNodeId(), inquiry.nodeId()));
          }
          request.reply(new LinkReply(isUp));
        });
  }

  private boolean isStillCut(long fromNodeId, long toNodeId) {
    return reportedCuts.contains(new Link(fromNodeId, toNodeId))
        && pollState(fromNodeId, toNodeId) != State.UP;
  }

  private void testLink(Link link, Consumer<Boolean> onDone) {
    boolean isLocal = link.fromNodeId() == context.nodeId();
    String address = context.map().getAddress(isLocal ? link.toNodeId() : link.fromNodeId());
    if (address == null) {
      onDone.accept(false);
    } else if (isLocal) {
      context.rpc().checkPeer(address, onDone);
    } else {
      Result own = resultsByLink.get(new Link(context.nodeId(), link.toNodeId()));
      boolean isCutHere = own != null && own.state() == State.CUT;
      context
          .rpc()
          .call(
              address,
              new LinkInquiry(link.toNodeId(), isCutHere ? context.nodeId() : 0),
              LIFETIME_NANOS,
              reply -> onDone.accept(reply instanceof LinkReply(boolean isUp) && isUp));
    }
  }

  private void recordResult(Link link, boolean isUp) {
    long nowNanos = context.nanoTime();
    pendingLinks.remove(link);
    resultsByLink.values().removeIf(result -> nowNanos - result.timeNanos() > LIFETIME_NANOS);
    resultsByLink.put(link, new Result(isUp ? State.UP : State.CUT, nowNanos));
    if (isUp) {
      reportedCuts.remove(link);
    }
  }
}
