package dev.coppice.server.idshard;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.UUID;

/**
 * The next sequence of each client whose session has expired most recently. Only newer entries
 * remove one, so a wrong clock cannot make the retry of an applied request look like a new request.
 */
final class ExpiredSessions {
  static final int CAPACITY = 2048;

  /** Pairs of a client id's hash and its next sequence, oldest first. */
  private final LongArrayList entries = new LongArrayList();

  void load(long[] savedEntries) {
    entries.addElements(0, savedEntries);
  }

  long[] save() {
    return entries.toLongArray();
  }

  void addClient(String clientId, long nextSequence) {
    if (entries.size() == 2 * CAPACITY) {
      entries.removeElements(0, 2);
    }
    entries.add(computeHash(clientId));
    entries.add(nextSequence);
  }

  /** Returns the lowest sequence that the client's expired session cannot have had, or 0. */
  long findNextSequence(String clientId) {
    if (entries.isEmpty()) {
      return 0;
    }
    long hash = computeHash(clientId);
    for (int index = entries.size() - 2; index >= 0; index -= 2) {
      if (entries.getLong(index) == hash) {
        return entries.getLong(index + 1);
      }
    }
    return 0;
  }

  private static long computeHash(String clientId) {
    UUID digest = UUID.nameUUIDFromBytes(clientId.getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}
