package dev.coppice.server.idshard;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import dev.coppice.protocol.codec.Added;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the requests that each client has had admitted, so that a retry is applied at most
 * once.
 */
public final class SessionTable {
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

  /** The limit of {@link #expiredSequences} over all shards, which takes about 8 MB with UUIDs. */
  private static final int MAX_EXPIRED_SESSION_COUNT = 65_536;

  /** The stored {@code lastUseMillis} of an entry of {@link #expiredFencedSequences}. */
  private static final long EXPIRED_FENCED_MILLIS = -1;

  /** The stored form of the table. */
  record Image(long clockMillis, List<SessionImage> sessions) {}

  /**
   * The stored form of a session.
   *
   * @param sequences empty if the session has expired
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

  /** The sessions that may expire early, because fences order their writes. Least recent first. */
  private final Object2ObjectLinkedOpenHashMap<String, ClientSession> fencedSessions =
      new Object2ObjectLinkedOpenHashMap<>();

  /** The sessions that always last for {@link #RETENTION_MILLIS}. Least recently used first. */
  private final Object2ObjectLinkedOpenHashMap<String, ClientSession> retainedSessions =
      new Object2ObjectLinkedOpenHashMap<>();

  /**
   * The {@code minOpenSequence} of the retained sessions that have expired, oldest first. They have
   * their own limit, and so cause no refusal of a new client.
   */
  private final Object2LongLinkedOpenHashMap<String> expiredSequences =
      new Object2LongLinkedOpenHashMap<>(0);

  /** The same for the fenced sessions, in the room that {@link #expiredSequences} leaves. */
  private final Object2LongLinkedOpenHashMap<String> expiredFencedSequences =
      new Object2LongLinkedOpenHashMap<>(0);

  private final int maxExpiredCount;
  private long clockMillis;
  private long heapBytes;
  private boolean isRebuilt;

  SessionTable(int shardCount) {
    maxExpiredCount = Math.min(MAX_SESSION_COUNT, MAX_EXPIRED_SESSION_COUNT / shardCount);
  }

  void load(Image image) {
    clockMillis = image.clockMillis();
    for (SessionImage saved : image.sessions()) {
      if (saved.reliesOnSequence() && saved.sequences().length == 0) {
        expiredSequences.put(saved.clientId().intern(), saved.minOpenSequence());
        continue;
      }
      if (saved.lastUseMillis() == EXPIRED_FENCED_MILLIS) {
        expiredFencedSequences.put(saved.clientId().intern(), saved.minOpenSequence());
        continue;
      }
      var session = new ClientSession();
      session.minOpenSequence = saved.minOpenSequence();
      session.lastUseMillis = saved.lastUseMillis();
      session.reliesOnSequence = saved.reliesOnSequence();
      for (int index = 0; index < saved.sequences().length; index++) {
        long contentHash = saved.contentHashes().length == 0 ? 0 : saved.contentHashes()[index];
        session.putRequest(saved.sequences()[index], contentHash, saved.refusedIds().get(index));
      }
      putSession(saved.clientId(), session, /* isNew= */ true);
    }
  }

  Image save() {
    var images = new ArrayList<SessionImage>();
    expiredSequences.forEach(
        (clientId, sequence) ->
            images.add(
                new SessionImage(
                    clientId,
                    0,
                    sequence,
                    new long[0],
                    List.of(),
                    new long[0],
                    /* reliesOnSequence= */ true)));
    expiredFencedSequences.forEach(
        (clientId, sequence) ->
            images.add(
                new SessionImage(
                    clientId,
                    EXPIRED_FENCED_MILLIS,
                    sequence,
                    new long[0],
                    List.of(),
                    new long[0],
                    /* reliesOnSequence= */ false)));
    fencedSessions.forEach((clientId, session) -> images.add(saveSession(clientId, session)));
    retainedSessions.forEach((clientId, session) -> images.add(saveSession(clientId, session)));
    return new Image(clockMillis, images);
  }

  /**
   * Returns the {@link RefusedRows} of an admitted request, or null if the request is not known.
   */
  public long @Nullable [] getRefusedIds(String clientId, long sequence) {
    ClientSession session = findSession(clientId);
    int index = session == null ? -1 : session.findRequest(sequence);
    return session == null || index < 0 ? null : session.getRefusedIds(index);
  }

  /** Returns false if the admitted request is known to have had another {@code contentHash}. */
  public boolean hasContent(String clientId, long sequence, long contentHash) {
    long knownHash = getContentHash(clientId, sequence);
    return knownHash == 0 || knownHash == contentHash;
  }

  /** Returns the stored hash of an admitted request, or 0. */
  public long getContentHash(String clientId, long sequence) {
    ClientSession session = findSession(clientId);
    int index = session == null ? -1 : session.findRequest(sequence);
    return session == null || index < 0 ? 0 : session.getContentHash(index);
  }

  /** Returns whether the client has moved past {@code sequence}, which must then change nothing. */
  public boolean isAbandoned(String clientId, long sequence) {
    ClientSession session = findSession(clientId);
    return sequence
        < (session == null
            ? expiredSequences.getOrDefault(clientId, sequence)
            : session.minOpenSequence);
  }

  /**
   * Returns whether an expired session whose writes all had tokens had moved past {@code sequence}.
   * That matters only to a request without a token, which nothing else orders.
   */
  public boolean precedesExpiredFencedSession(String clientId, long sequence) {
    return sequence < expiredFencedSequences.getOrDefault(clientId, sequence);
  }

  /**
   * Returns why the table cannot order the writes of a client that relies on its sequences, or null
   * if it can.
   *
   * @param maxSurplusBytes the limit of the retained sessions beyond {@link #MAX_SESSION_COUNT}
   */
  public @Nullable String findRefusalReason(String clientId, long maxSurplusBytes) {
    if (findSession(clientId) != null) {
      return null;
    }
    long retentionMinutes = MILLISECONDS.toMinutes(RETENTION_MILLIS);
    if (mayLackSessions()) {
      return "lost its sequences in a rebuild in the last %d minutes".formatted(retentionMinutes);
    }
    return retainedSessions.size() >= MAX_SESSION_COUNT + maxSurplusBytes / SESSION_BYTES
        ? "has had %d clients in the last %d minutes"
            .formatted(retainedSessions.size(), retentionMinutes)
        : null;
  }

  /** Returns whether {@link #findRefusalReason} may depend on {@link #advanceClock}. */
  public boolean mayRefuseClients() {
    return mayLackSessions() || retainedSessions.size() >= MAX_SESSION_COUNT;
  }

  /** The clock of a rebuilt shard starts at 0. */
  private boolean mayLackSessions() {
    return isRebuilt && clockMillis <= RETENTION_MILLIS;
  }

  /** Returns whether the shard has applied a batch that is not a refill. */
  boolean hasRecordedBatch() {
    return clockMillis > 0 || !fencedSessions.isEmpty() || !retainedSessions.isEmpty();
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Returns whether a request may be recorded. New clients are refused first, and established ones,
   * whose next request replaces an old one or releases its refused ids, last.
   */
  public boolean hasRoom(WriteRequest request, boolean reliesOnSequence, long limitBytes) {
    ClientSession session = findSession(request.clientId());
    int allowedEighths;
    if (session == null) {
      allowedEighths = reliesOnSequence ? 8 : 9;
    } else if (session.findRequest(request.sequence()) >= 0) {
      return true;
    } else if (session.hasRefusedIdsBefore(request.minOpenSequence())) {
      allowedEighths = 12;
    } else {
      allowedEighths = session.getRequestCount() <= CLOSED_REQUEST_COUNT ? 10 : 11;
    }
    return 8 * heapBytes < allowedEighths * limitBytes;
  }

  /**
   * Records that the shard replaces one whose sessions are lost. That is not stored, because the
   * image of an earlier release would lack it.
   */
  public void recordRebuild() {
    isRebuilt = true;
  }

  public void recordAdmission(ShardBatch.Admission admission) {
    renewSession(
        admission.clientId(),
        session -> {
          session.reliesOnSequence |= admission.reliesOnSequence();
          session.minOpenSequence = Math.max(session.minOpenSequence, admission.minOpenSequence());
          session.putRequest(admission.sequence(), admission.contentHash(), admission.refusedIds());
          session.removeClosedPartialRequests();
          session.removeClosedRequests(CLOSED_REQUEST_COUNT);
        });
  }

  public void advanceClock(long elapsedMillis) {
    clockMillis += elapsedMillis;
    while (isOldestExpired(retainedSessions, RETENTION_MILLIS)) {
      String clientId = retainedSessions.firstKey();
      expiredSequences.put(clientId, requireNonNull(removeSession(clientId)).minOpenSequence);
      if (expiredSequences.size() > maxExpiredCount) {
        expiredSequences.removeFirstLong();
      }
    }
    while (isOldestExpired(
        fencedSessions,
        fencedSessions.size() + retainedSessions.size() > MAX_SESSION_COUNT
            ? MIN_RETENTION_MILLIS
            : RETENTION_MILLIS)) {
      String clientId = fencedSessions.firstKey();
      long sequence = requireNonNull(removeSession(clientId)).minOpenSequence;
      expiredFencedSequences.putAndMoveToLast(
          clientId, Math.max(sequence, expiredFencedSequences.getOrDefault(clientId, sequence)));
      trimExpiredFencedSequences();
    }
    trimExpiredFencedSequences();
  }

  private void trimExpiredFencedSequences() {
    while (!expiredFencedSequences.isEmpty()
        && expiredFencedSequences.size() + expiredSequences.size() > maxExpiredCount) {
      expiredFencedSequences.removeFirstLong();
    }
  }

  private boolean isOldestExpired(SortedMap<String, ClientSession> sessions, long retentionMillis) {
    return !sessions.isEmpty()
        && clockMillis - requireNonNull(sessions.get(sessions.firstKey())).lastUseMillis
            > retentionMillis;
  }

  private @Nullable ClientSession findSession(String clientId) {
    ClientSession session = fencedSessions.get(clientId);
    return session == null ? retainedSessions.get(clientId) : session;
  }

  private void renewSession(String clientId, Consumer<ClientSession> update) {
    ClientSession known = removeSession(clientId);
    ClientSession session = known == null ? new ClientSession() : known;
    if (expiredSequences.containsKey(clientId)) {
      session.minOpenSequence = expiredSequences.removeLong(clientId);
      session.reliesOnSequence = true;
    }
    session.lastUseMillis = clockMillis;
    update.accept(session);
    putSession(clientId, session, /* isNew= */ known == null);
  }

  private @Nullable ClientSession removeSession(String clientId) {
    ClientSession session = findSession(clientId);
    if (session != null) {
      fencedSessions.remove(clientId);
      retainedSessions.remove(clientId);
      heapBytes -= session.estimateHeapBytes(clientId);
    }
    return session;
  }

  @SuppressWarnings("ReferenceEquality") // It tells whether another table holds the string.
  private void putSession(String clientId, ClientSession session, boolean isNew) {
    String sharedId = clientId.intern();
    session.ownsClientId |= isNew && sharedId == clientId;
    (session.reliesOnSequence ? retainedSessions : fencedSessions).put(sharedId, session);
    heapBytes += session.estimateHeapBytes(clientId);
  }

  private static SessionImage saveSession(String clientId, ClientSession session) {
    long[] contentHashes = session.streamIndexes().mapToLong(session::getContentHash).toArray();
    return new SessionImage(
        clientId,
        session.lastUseMillis,
        session.minOpenSequence,
        session.streamIndexes().mapToLong(session::getSequence).toArray(),
        session.streamIndexes().mapToObj(session::getRefusedIds).toList(),
        Arrays.stream(contentHashes).allMatch(hash -> hash == 0) ? new long[0] : contentHashes,
        session.reliesOnSequence);
  }
}
