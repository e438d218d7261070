package dev.coppice.client.write;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.message.WritePrecondition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Keeps a write to several ID shards in one collection while an alias switches. Some shards may
 * have committed the fence, and others not. If one has acknowledged a row, the write began before
 * the switch was acknowledged, so it finishes in the old collection. Otherwise the fenced parts end
 * as refused, and the whole write can go to the new one. A declared field fences a write with
 * payloads in the same way, so that its client checks them all again.
 */
public final class WriteRoute {
  private record FencedPart(Runnable resume, Runnable refuse) {}

  private final List<FencedPart> fencedParts = new ArrayList<>(0);
  private final Predicate<CollectionRecord> isFenceFinal;
  private final int aliasHash;
  private long version;
  private long checkedRecordVersion;
  private int openPartCount;
  private Runnable acknowledgmentListener = () -> {};
  private boolean isYieldRequested;
  private boolean hasOpenFence;

  /** The parts that are open, or whose results rule out another route. */
  private int boundPartCount;

  /** See {@link WritePrecondition}. The consecutive requests of a call share one instance. */
  public WriteRoute(long version, long checkedRecordVersion, int aliasHash) {
    this(version, checkedRecordVersion, aliasHash, _ -> true);
  }

  private WriteRoute(
      long version,
      long checkedRecordVersion,
      int aliasHash,
      Predicate<CollectionRecord> isFenceFinal) {
    this.aliasHash = aliasHash;
    this.version = version;
    this.checkedRecordVersion = checkedRecordVersion;
    this.isFenceFinal = isFenceFinal;
  }

  /**
   * Creates the route of a retry to a collection that {@code name} has left. A shard that has not
   * committed that yet could still accept a delayed attempt.
   */
  public static WriteRoute createForFormerTarget(
      CollectionRecord former, String name, int aliasHash) {
    return new WriteRoute(
        WritePrecondition.FENCED_ROUTE_VERSION,
        /* checkedRecordVersion= */ 0,
        aliasHash,
        record ->
            record.fenceVersion() >= former.fenceVersion()
                && record.names().stream()
                    .anyMatch(
                        each -> each.name().equals(name) && each.collectionId() != former.getId()));
  }

  WritePrecondition addVersions(WritePrecondition precondition) {
    return precondition.withRoute(version, checkedRecordVersion, aliasHash);
  }

  /** Returns whether a shard that has refused a part by {@code record} accepts no attempt of it. */
  boolean isFenceFinal(CollectionRecord record) {
    boolean isFinal = isFenceFinal.test(record);
    hasOpenFence |= !isFinal;
    return isFinal;
  }

  /** Returns whether a shard has refused a part, but could still accept another attempt of it. */
  public boolean hasOpenFence() {
    return hasOpenFence;
  }

  void setAcknowledgmentListener(Runnable listener) {
    acknowledgmentListener = listener;
  }

  /** Records that an earlier call waits at the fence for this one, as its own parts may. */
  void requestYield() {
    isYieldRequested = true;
  }

  /** Returns whether every part has ended at a fence, or has yielded to later writes. */
  public boolean isFenced() {
    return boundPartCount == 0;
  }

  /** Counts one more ID shard. All of a request are added before its first reply. */
  public void openPart() {
    openPartCount++;
    boundPartCount++;
  }

  /** Call it when a shard's part has its result; see {@link ShardAttempts#allowsNewRoute}. */
  public void closePart(boolean allowsNewRoute) {
    if (allowsNewRoute) {
      boundPartCount--;
    }
    openPartCount--;
    refuseIfAllFenced();
  }

  void recordAcknowledgment() {
    version = 0;
    checkedRecordVersion = 0;
    acknowledgmentListener.run();
    takeFencedParts().forEach(part -> part.resume().run());
  }

  boolean hasFencedPart() {
    return !fencedParts.isEmpty() || (isYieldRequested && version != 0);
  }

  /** Runs one of the two actions, now or later. */
  void holdFencedPart(Runnable resume, Runnable refuse) {
    if (version == 0 && checkedRecordVersion == 0) {
      resume.run();
    } else {
      fencedParts.add(new FencedPart(resume, refuse));
      refuseIfAllFenced();
    }
  }

  private void refuseIfAllFenced() {
    if (fencedParts.size() == openPartCount) {
      takeFencedParts().forEach(part -> part.refuse().run());
    }
  }

  private List<FencedPart> takeFencedParts() {
    List<FencedPart> parts = List.copyOf(fencedParts);
    fencedParts.clear();
    return parts;
  }
}
