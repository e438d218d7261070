package dev.coppice.server.idshard;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.coppice.protocol.message.Limits;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the requests that each client has had admitted, so that a retry is applied at most
 * once.
 */
final class SessionTable {
  /**
   * Far longer than the longest request timeout, so that a forgotten request is no longer retried.
   */
  private static final long RETENTION_MILLIS = MINUTES.toMillis(30);

  /** The retention above {@link #MAX_SESSION_COUNT} sessions: twice the longest request timeout. */
  private static final long MIN_RETENTION_MILLIS = 2L * Limits.MAX_TIMEOUT_MILLIS;

  private static final int MAX_SESSION_COUNT = 20_000;

  /**
   * This many requests below {@code minOpenSequence} stay known, so that a late duplicate succeeds.
   */
  private static final int CLOSED_REQUEST_COUNT = 8;

  /** The stored form of the table. */
  record Image(long clockMillis, List<SessionImage> sessions) {}

  record SessionImage(
      String clientId,
      long lastUseMillis,
      long minOpenSequence,
      long[] sequences,
      List<long[]> refusedIds) {}

  private static final class Session {
    final NavigableMap<Long, long[]> refusedIdsBySequence = new TreeMap<>();
    long minOpenSequence;
    long lastUseMillis;
  }

  /** Least recently used first. */
  private final LinkedHashMap<String, Session> sessions = new LinkedHashMap<>();

  private long clockMillis;

  void load(Image image) {
    clockMillis = image.clockMillis();
    for (SessionImage saved : image.sessions()) {
      var session = new Session();
      session.minOpenSequence = saved.minOpenSequence();
      session.lastUseMillis = saved.lastUseMillis();
      for (int index = 0; index < saved.sequences().length; index++) {
        session.refusedIdsBySequence.put(saved.sequences()[index], saved.refusedIds().get(index));
      }
      sessions.put(saved.clientId(), session);
    }
  }

  Image save() {
    var images = new ArrayList<SessionImage>();
    sessions.forEach(
        (clientId, session) ->
            images.add(
                new SessionImage(
                    clientId,
                    session.lastUseMillis,
                    session.minOpenSequence,
                    session.refusedIdsBySequence.keySet().stream()
                        .mapToLong(Long::longValue)
                        .toArray(),
                    List.copyOf(session.refusedIdsBySequence.values()))));
    return new Image(clockMillis, images);
  }

  /**
   * Returns the ids that an admitted request has not applied, or null if the request is not known.
   */
  long @Nullable [] getRefusedIds(String clientId, long sequence) {
    Session session = sessions.get(clientId);
    return session == null ? null : session.refusedIdsBySequence.get(sequence);
  }

  /** Returns whether the client has moved past {@code sequence}, which must then change nothing. */
  boolean isAbandoned(String clientId, long sequence) {
    Session session = sessions.get(clientId);
    return session != null && sequence < session.minOpenSequence;
  }

  void recordAdmission(ShardBatch.Admission admission) {
    Session session =
        Objects.requireNonNullElseGet(sessions.remove(admission.clientId()), Session::new);
    sessions.put(admission.clientId(), session);
    session.lastUseMillis = clockMillis;
    session.minOpenSequence = Math.max(session.minOpenSequence, admission.minOpenSequence());
    session.refusedIdsBySequence.put(admission.sequence(), admission.refusedIds());
    NavigableMap<Long, long[]> closed =
        session.refusedIdsBySequence.headMap(session.minOpenSequence, false);
    for (int surplus = closed.size() - CLOSED_REQUEST_COUNT; surplus > 0; surplus--) {
      closed.pollFirstEntry();
    }
  }

  void advanceClock(long elapsedMillis) {
    clockMillis += elapsedMillis;
    while (!sessions.isEmpty()
        && clockMillis - sessions.firstEntry().getValue().lastUseMillis
            > (sessions.size() > MAX_SESSION_COUNT ? MIN_RETENTION_MILLIS : RETENTION_MILLIS)) {
      sessions.pollFirstEntry();
    }
  }
}
