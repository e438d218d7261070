package dev.coppice.client.write;

import java.util.ArrayList;
import java.util.List;

/**
 * Keeps a write to several ID shards in one collection while an alias switches. Some shards may
 * have committed the fence, and others not. If one has acknowledged a row, the write began before
 * the switch was acknowledged, so it finishes in the old collection. Otherwise the fenced parts end
 * as refused, and the whole write can go to the new one.
 */
public final class WriteRoute {
  private record FencedPart(Runnable resume, Runnable refuse) {}

  private final List<FencedPart> fencedParts = new ArrayList<>(0);
  private long version;
  private int openPartCount;

  /** See {@link RoutedMessage#routeVersion}. */
  public WriteRoute(long version) {
    this.version = version;
  }

  long getVersion() {
    return version;
  }

  /** Counts one more ID shard. All are added before the first reply. */
  public void openPart() {
    openPartCount++;
  }

  /** Call it when a shard's part has its result. */
  public void closePart() {
    openPartCount--;
    refuseIfAllFenced();
  }

  void recordAcknowledgment() {
    version = 0;
    takeFencedParts().forEach(part -> part.resume().run());
  }

  /** Runs one of the two actions, now or later. */
  void holdFencedPart(Runnable resume, Runnable refuse) {
    if (version == 0) {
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
