package dev.coppice.protocol.runtime;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.Executor;

/**
 * Keeps turns short when many clients send at once, by reading their connections in rotation.
 *
 * <p>Reading 2,000 sockets in one turn can take longer than an election timeout, and leaves one
 * scan task per 2,000 queries. With the rotation only the clients wait; replication, copies and
 * scans run between every few reads.
 */
public final class InputPacer {
  public static final int READ_COUNT_PER_TURN = 24;

  /** A connection that can leave its input in the socket. */
  public interface Source {
    void setPaused(boolean isPaused);
  }

  private record PausedSource(Source source, long pauseNanos) {}

  private final Scheduler scheduler;
  private final Executor nextTurn;
  private final Queue<PausedSource> pausedSources = new ArrayDeque<>();
  private final Runnable endTurnTask = this::endTurn;
  private boolean isEndOfTurnScheduled;
  private boolean isSuspended;
  private int readCount;

  /** {@code nextTurn} runs a task after the next poll of the sockets, without a sleep. */
  public InputPacer(Scheduler scheduler, Executor nextTurn) {
    this.scheduler = scheduler;
    this.nextTurn = nextTurn;
  }

  /** Notes that {@code source}, which is not paused, has been read in this turn. */
  public void recordRead(Source source) {
    if (++readCount > READ_COUNT_PER_TURN || isSuspended || !pausedSources.isEmpty()) {
      source.setPaused(true);
      pausedSources.add(new PausedSource(source, scheduler.nanoTime()));
    }
    scheduleEndOfTurn();
  }

  /** While suspended, each connection is read at most once more. */
  public void setSuspended(boolean isSuspended) {
    this.isSuspended = isSuspended;
    scheduleEndOfTurn();
  }

  /** Returns how long the next connection in the rotation has waited. */
  public long getDelayNanos() {
    PausedSource next = pausedSources.peek();
    return next == null ? 0 : scheduler.nanoTime() - next.pauseNanos();
  }

  private void scheduleEndOfTurn() {
    if (!isEndOfTurnScheduled) {
      isEndOfTurnScheduled = true;
      scheduler.defer(endTurnTask);
    }
  }

  private void endTurn() {
    isEndOfTurnScheduled = false;
    readCount = 0;
    if (isSuspended) {
      return;
    }
    for (int count = 0; count < READ_COUNT_PER_TURN && !pausedSources.isEmpty(); count++) {
      pausedSources.remove().source().setPaused(false);
    }
    if (!pausedSources.isEmpty()) {
      nextTurn.execute(this::scheduleEndOfTurn);
    }
  }
}
