package dev.coppice.server.idshard;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.coppice.protocol.codec.Added;
import dev.coppice.protocol.message.Limits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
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

  /** The heap that a session takes with its key and a few requests. */
  private static final int SESSION_BYTES = 400;

  /** No client has this id. Its session lasts as long as those that a rebuild has lost would. */
  private static final String REBUILD_CLIENT_ID = "";

  /** The stored form of the table. */
  record Image(long clockMillis, List<SessionImage> sessions) {}

  /**
   * The stored form of a session.
   *
   * @param contentHashes one for each sequence, or none if all are 0
   */
  record SessionImage(
      String clientId,
      long lastUseMillis,
      long minOpenSequence,
      long[] sequences,
      List<long[]> refusedIds,
      @Added long[] contentHashes,
      @Added boolean reliesOnSequence) {}

  private record AdmittedRequest(long[] refusedIds, long contentHash) {}

  private static final class Session {
    final NavigableMap<Long, AdmittedRequest> requestsBySequence = new TreeMap<>();
    long minOpenSequence;
    long lastUseMillis;
    boolean reliesOnSequence;
  }

  /** The sessions that may expire early, because fences order their writes. Least recent first. */
  private final LinkedHashMap<String, Session> fencedSessions = new LinkedHashMap<>();

  /** The sessions that always last for {@link #RETENTION_MILLIS}. Least recently used first. */
  private final LinkedHashMap<String, Session> retainedSessions = new LinkedHashMap<>();

  private long clockMillis;

  void load(Image image) {
    clockMillis = image.clockMillis();
    for (SessionImage saved : image.sessions()) {
      var session = new Session();
      session.minOpenSequence = saved.minOpenSequence();
      session.lastUseMillis = saved.lastUseMillis();
      session.reliesOnSequence = saved.reliesOnSequence();
      for (int index = 0; index < saved.sequences().length; index++) {
        long contentHash = saved.contentHashes().length == 0 ? 0 : saved.contentHashes()[index];
        session.requestsBySequence.put(
            saved.sequences()[index],
            new AdmittedRequest(saved.refusedIds().get(index), contentHash));
      }
      putSession(saved.clientId(), session);
    }
  }

  Image save() {
    var images = new ArrayList<SessionImage>();
    fencedSessions.forEach((clientId, session) -> images.add(saveSession(clientId, session)));
    retainedSessions.forEach((clientId, session) -> images.add(saveSession(clientId, session)));
    return new Image(clockMillis, images);
  }

  /**
   * Returns the ids that an admitted request has not applied, or null if the request is not known.
   */
  long @Nullable [] getRefusedIds(String clientId, long sequence) {
    AdmittedRequest request = findRequest(clientId, sequence);
    return request == null ? null : request.refusedIds();
  }

  /** Returns false if the admitted request is known to have had another {@code contentHash}. */
  boolean hasContent(String clientId, long sequence, long contentHash) {
    AdmittedRequest request = findRequest(clientId, sequence);
    return request == null || request.contentHash() == 0 || request.contentHash() == contentHash;
  }

  /** Returns whether the client has moved past {@code sequence}, which must then change nothing. */
  boolean isAbandoned(String clientId, long sequence) {
    Session session = findSession(clientId);
    return session != null && sequence < session.minOpenSequence;
  }

  /**
   * Returns why the table cannot order the writes of a client that relies on its sequences, or null
   * if it can.
   *
   * @param maxSurplusBytes the limit of the retained sessions beyond {@link #MAX_SESSION_COUNT}
   */
  @Nullable String findRefusalReason(String clientId, long maxSurplusBytes) {
    if (findSession(clientId) != null) {
      return null;
    }
    long retentionMinutes = MILLISECONDS.toMinutes(RETENTION_MILLIS);
    if (retainedSessions.containsKey(REBUILD_CLIENT_ID)) {
      return "lost its sequences in a rebuild in the last %d minutes".formatted(retentionMinutes);
    }
    return retainedSessions.size() >= MAX_SESSION_COUNT + maxSurplusBytes / SESSION_BYTES
        ? "has had %d clients in the last %d minutes"
            .formatted(retainedSessions.size(), retentionMinutes)
        : null;
  }

  /** Returns whether {@link #findRefusalReason} may depend on {@link #advanceClock}. */
  boolean mayRefuseClients() {
    return retainedSessions.containsKey(REBUILD_CLIENT_ID)
        || retainedSessions.size() >= MAX_SESSION_COUNT;
  }

  /** Records that the shard replaces one whose sessions are lost. */
  void recordRebuild() {
    renewSession(REBUILD_CLIENT_ID, /* reliesOnSequence= */ false);
  }

  void recordAdmission(ShardBatch.Admission admission) {
    Session session = renewSession(admission.clientId(), admission.reliesOnSequence());
    session.minOpenSequence = Math.max(session.minOpenSequence, admission.minOpenSequence());
    session.requestsBySequence.put(
        admission.sequence(), new AdmittedRequest(admission.refusedIds(), admission.contentHash()));
    NavigableMap<Long, AdmittedRequest> closed =
        session.requestsBySequence.headMap(session.minOpenSequence, false);
    for (int surplus = closed.size() - CLOSED_REQUEST_COUNT; surplus > 0; surplus--) {
      closed.pollFirstEntry();
    }
  }

  void advanceClock(long elapsedMillis) {
    clockMillis += elapsedMillis;
    while (isOldestExpired(retainedSessions, RETENTION_MILLIS)) {
      retainedSessions.pollFirstEntry();
    }
    while (isOldestExpired(
        fencedSessions,
        fencedSessions.size() + retainedSessions.size() > MAX_SESSION_COUNT
            ? MIN_RETENTION_MILLIS
            : RETENTION_MILLIS)) {
      fencedSessions.pollFirstEntry();
    }
  }

  private boolean isOldestExpired(SequencedMap<String, Session> sessions, long retentionMillis) {
    return !sessions.isEmpty()
        && clockMillis - sessions.firstEntry().getValue().lastUseMillis > retentionMillis;
  }

  private @Nullable Session findSession(String clientId) {
    Session session = fencedSessions.get(clientId);
    return session == null ? retainedSessions.get(clientId) : session;
  }

  private @Nullable AdmittedRequest findRequest(String clientId, long sequence) {
    Session session = findSession(clientId);
    return session == null ? null : session.requestsBySequence.get(sequence);
  }

  private Session renewSession(String clientId, boolean reliesOnSequence) {
    Session session = Objects.requireNonNullElseGet(findSession(clientId), Session::new);
    fencedSessions.remove(clientId);
    retainedSessions.remove(clientId);
    session.lastUseMillis = clockMillis;
    session.reliesOnSequence |= reliesOnSequence;
    putSession(clientId, session);
    return session;
  }

  private void putSession(String clientId, Session session) {
    boolean isRetained = session.reliesOnSequence || clientId.equals(REBUILD_CLIENT_ID);
    (isRetained ? retainedSessions : fencedSessions).put(clientId, session);
  }

  private static SessionImage saveSession(String clientId, Session session) {
    Collection<AdmittedRequest> requests = session.requestsBySequence.values();
    long[] contentHashes = requests.stream().mapToLong(AdmittedRequest::contentHash).toArray();
    return new SessionImage(
        clientId,
        session.lastUseMillis,
        session.minOpenSequence,
        session.requestsBySequence.keySet().stream().mapToLong(Long::longValue).toArray(),
        requests.stream().map(AdmittedRequest::refusedIds).toList(),
        Arrays.stream(contentHashes).allMatch(hash -> hash == 0) ? new long[0] : contentHashes,
        session.reliesOnSequence);
  }
}
