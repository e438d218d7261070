package dev.coppice.server.runtime;

import java.lang.foreign.Arena;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/**
 * Closes shared arenas on a thread of their own. {@link Arena#close} waits until every running
 * thread has reached a safepoint, which takes a build of low priority tens of milliseconds.
 */
public final class SharedArenas {
  private static final Executor CLOSER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("arena-closer").daemon().factory());

  private SharedArenas() {}

  /** Returns at once. No thread may access the memory of {@code arena} after this call. */
  public static void closeInBackground(Arena arena) {
    CLOSER.execute(arena::close);
  }
}
