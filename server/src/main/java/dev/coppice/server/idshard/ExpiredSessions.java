package dev.coppice.server.idshard;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.protocol.message.FirstAttempt;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.UUID;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * What remains of expired sessions: the next sequence of {@link #CAPACITY} clients, and of all
 * others the latest start of a request and a filter of their last requests. So a wrong clock cannot
 * make the retry of an applied request look like a new request.
 */
final class ExpiredSessions {
  static final int CAPACITY = 2048;

  private static final int SEQUENCE_OFFSET = 1;
  private static final int START_OFFSET = 2;
  private static final int ENTRY_LENGTH = 3;

  /** A client id's hash, its next sequence and its latest start, in the order of expiry. */
  private final LongArrayList entries = new LongArrayList();

  /** The latest start among the removed entries, or 0. */
  private long forgottenStartMillis;

  /** Has no {@linkplain FirstAttempt#isDatingClient dating clients}, which need only the start. */
  private final ExpiredRequestFilter lastRequests;

  ExpiredSessions(long maxFilterStageBytes) {
    lastRequests = new ExpiredRequestFilter(maxFilterStageBytes);
  }

  /** {@code filter} is null in a snapshot from below feature level 5. */
  void load(long[] saved, ExpiredRequestFilter.@Nullable Image filter) {
    if (saved.length > 0) {
      forgottenStartMillis = saved[0];
      entries.addElements(0, saved, 1, saved.length - 1);
    }
    if (filter != null) {
      lastRequests.load(filter);
      return;
    }
    for (int index = 0; index < entries.size(); index += ENTRY_LENGTH) {
      lastRequests.addRequest(entries.getLong(index), entries.getLong(index + SEQUENCE_OFFSET) - 1);
    }
  }

  ExpiredRequestFilter.Image saveFilter() {
    return lastRequests.save();
  }

  long[] save() {
    return entries.isEmpty()
        ? new long[0]
        : LongStream.concat(LongStream.of(forgottenStartMillis), entries.longStream()).toArray();
  }

  void addClient(String clientId, long nextSequence, long startMillis) {
    long hash = computeHash(clientId);
    if (!FirstAttempt.isDatingClient(clientId)) {
      lastRequests.addRequest(hash, nextSequence - 1);
    }
    entries.add(hash);
    entries.add(nextSequence);
    entries.add(startMillis);
    if (entries.size() > ENTRY_LENGTH * CAPACITY) {
      removeEarliestEntry();
    }
  }

  /** An entry from a clock that is far ahead stays, and so makes no other retry look forgotten. */
  private void removeEarliestEntry() {
    int earliest = 0;
    for (int index = 0; index < entries.size(); index += ENTRY_LENGTH) {
      if (entries.getLong(index + START_OFFSET) < entries.getLong(earliest + START_OFFSET)) {
        earliest = index;
      }
    }
    forgottenStartMillis = Math.max(forgottenStartMillis, entries.getLong(earliest + START_OFFSET));
    entries.removeElements(earliest, earliest + ENTRY_LENGTH);
  }

  boolean mayHaveForgotten(long startMillis) {
    return forgottenStartMillis > 0 && startMillis <= forgottenStartMillis;
  }

  boolean mayHaveEndedWith(String clientId, long sequence) {
    return lastRequests.mayContain(computeHash(clientId), sequence);
  }

  /** Returns the lowest sequence that the client's expired session cannot have had, or 0. */
  long findNextSequence(String clientId) {
    if (entries.isEmpty()) {
      return 0;
    }
    long hash = computeHash(clientId);
    for (int index = entries.size() - ENTRY_LENGTH; index >= 0; index -= ENTRY_LENGTH) {
      if (entries.getLong(index) == hash) {
        return entries.getLong(index + SEQUENCE_OFFSET);
      }
    }
    return 0;
  }

  private static long computeHash(String clientId) {
    UUID digest = UUID.nameUUIDFromBytes(clientId.getBytes(UTF_8));
    return digest.getMostSignificantBits() ^ digest.getLeastSignificantBits();
  }
}
