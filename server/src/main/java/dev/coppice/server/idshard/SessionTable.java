package dev.coppice.server.idshard;

import static java.util.Objects.requireNonNull;

import dev.coppice.protocol.cluster.FeatureLevel;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.WriteMessage.WriteRequest;
import dev.coppice.protocol.schema.Added;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the requests that each client has had accepted, so that a retry is applied at most
 * once.
 */
public final class SessionTable {
  private static final long RETENTION_MILLIS = FirstAttempt.SESSION_RETENTION_MILLIS;

  /** The retention while the table is full: twice the longest request timeout. */
  private static final long MIN_RETENTION_MILLIS = 2L * Limits.MAX_TIMEOUT_MILLIS;

  private static final int BASE_SESSION_COUNT = 20_000;

  /** The heap that a session takes with its key and a few requests. */
  private static final int SESSION_BYTES = 400;

  /**
   * This many requests below {@code minOpenSequence} stay known, so that a late duplicate succeeds.
   */
  private static final int CLOSED_REQUEST_COUNT = 8;

  /** Up to this many small sessions never expire, so that their retries keep a known outcome. */
  private static final int MIN_SESSION_COUNT = 32;

  /** No request is admitted above this many eighths of the limit. */
  private static final int MAX_ALLOWED_EIGHTHS = 12;

  /**
   * The stored form of the table.
   *
   * @param expiredSessions see {@link ExpiredSessions}
   * @param expiredRequests null below feature level 5
   */
  record Image(
      long clockMillis,
      List<SessionImage> sessions,
      @Added long[] expiredSessions,
      @Added ExpiredRequestFilter.@Nullable Image expiredRequests) {
    /** Returns what every node of a cluster at {@code featureLevel} can read. */
    Image restrictToLevel(int featureLevel) {
      return new Image(
          clockMillis,
          sessions,
          expiredSessions,
          featureLevel < FeatureLevel.VERSIONED_CATALOG ? null : expiredRequests);
    }
  }

  /**
   * The stored form of a session.
   *
   * @param sequences empty in an expired session, which only release 0.6.0 has stored
   * @param contentHashes one for each sequence, or none if all are 0
   * @param isSequenceWithoutToken ignored; only release 0.6.0 sets it
   * @param aliasHash 0 below feature level 5
   */
  record SessionImage(
      String clientId,
      long lastUseMillis,
      long minOpenSequence,
      long[] sequences,
      List<long[]> refusedIds,
      @Added long[] contentHashes,
      @Added boolean isSequenceWithoutToken,
      @Added long maxStartMillis,
      @Added int aliasHash) {}

  /** Least recently used first. */
  private final Object2ObjectLinkedOpenHashMap<String, ClientSession> sessions =
      new Object2ObjectLinkedOpenHashMap<>(0);

  /**
   * See {@link #recordUnknownRequest}. It is not replicated: a loss costs one more such outcome.
   */
  private final Object2LongLinkedOpenHashMap<String> unknownSequences =
      new Object2LongLinkedOpenHashMap<>(0);

  private final ExpiredSessions expiredSessions;
  private final long maxSessionCount;
  private long clockMillis;
  private long heapBytes;
  private boolean hasUnloggedExpiry;

  /**
   * Replicas may differ in {@code surplusBytes}, because only a leader reads the sessions, and it
   * does so before it proposes.
   *
   * @param surplusBytes the heap for sessions beyond {@link #BASE_SESSION_COUNT}
   */
  SessionTable(long surplusBytes) {
    maxSessionCount = BASE_SESSION_COUNT + surplusBytes / SESSION_BYTES;
    expiredSessions = new ExpiredSessions(surplusBytes);
  }

  void load(Image image) {
    clockMillis = image.clockMillis();
    expiredSessions.load(image.expiredSessions(), image.expiredRequests());
    for (SessionImage saved : image.sessions()) {
      if (saved.sequences().length == 0) {
        continue;
      }
      var session = new ClientSession();
      session.minOpenSequence = saved.minOpenSequence();
      session.lastUseMillis = saved.lastUseMillis();
      session.maxStartMillis = saved.maxStartMillis();
      session.aliasHash = saved.aliasHash();

      for (int index = 0; index < saved.sequences().length; index++) {
        long contentHash = saved.contentHashes().length == 0 ? 0 : saved.contentHashes()[index];
        session.putRequest(saved.sequences()[index], contentHash, saved.refusedIds().get(index));
      }
      putSession(saved.clientId(), session, /* isNew= */ true);
    }
  }

  Image save() {
    var images = new ArrayList<SessionImage>();
    sessions.forEach((clientId, session) -> images.add(saveSession(clientId, session)));
    return new Image(clockMillis, images, expiredSessions.save(), expiredSessions.saveFilter());
  }

  /**
   * Returns the {@link RefusedRows} of an accepted request, or null if the request is not known.
   */
  public long @Nullable [] getRefusedIds(String clientId, long sequence) {
    ClientSession session = sessions.get(clientId);
    int index = session == null ? -1 : session.findRequest(sequence);
    return session == null || index < 0 ? null : session.getRefusedIds(index);
  }

  /** Returns false if the accepted request is known to have had another {@code contentHash}. */
  public boolean hasContent(String clientId, long sequence, long contentHash) {
    long knownHash = getContentHash(clientId, sequence);
    return knownHash == 0 || knownHash == contentHash;
  }

  /** Returns the stored hash of an accepted request, or 0. */
  public long getContentHash(String clientId, long sequence) {
    ClientSession session = sessions.get(clientId);
    int index = session == null ? -1 : session.findRequest(sequence);
    return session == null || index < 0 ? 0 : session.getContentHash(index);
  }

  /**
   * Returns whether the client has moved past {@code sequence}, or its expired session may have had
   * it. The request must then change nothing.
   */
  public boolean isAbandoned(String clientId, long sequence) {
    ClientSession session = sessions.get(clientId);
    return sequence
        < (session == null ? expiredSessions.findNextSequence(clientId) : session.minOpenSequence);
  }

  /** Returns whether a request that began at {@code startMillis} may have left no trace here. */
  public boolean mayHaveForgotten(long startMillis) {
    return expiredSessions.mayHaveForgotten(startMillis);
  }

  /** Returns whether the client has a session whose last write did not use the alias. */
  public boolean hasOtherAlias(String clientId, int aliasHash) {
    ClientSession session = sessions.get(clientId);
    return session != null && session.aliasHash != aliasHash;
  }

  /** Returns whether the client has a session. */
  boolean hasSession(String clientId) {
    return sessions.containsKey(clientId);
  }

  /** Returns whether the request may have been the last of a session that has expired. */
  boolean mayHaveExpired(String clientId, long sequence) {
    return expiredSessions.mayHaveEndedWith(clientId, sequence);
  }

  /**
   * Records an undated request that began after the latest repair, and got an unknown outcome. Its
   * caller sends one write at a time, so no lost session has had a higher sequence.
   */
  public void recordUnknownRequest(String clientId, long sequence) {
    unknownSequences.putAndMoveToLast(
        clientId, Math.max(sequence, unknownSequences.getOrDefault(clientId, sequence)));
    if (unknownSequences.size() > ExpiredSessions.CAPACITY) {
      unknownSequences.removeFirstLong();
    }
  }

  /** Returns whether the client, which has no session, has shown this table a lower sequence. */
  boolean isKnownToBeNew(String clientId, long sequence) {
    long nextSequence = expiredSessions.findNextSequence(clientId);
    return (nextSequence > 0 && sequence >= nextSequence)
        || sequence > unknownSequences.getOrDefault(clientId, Long.MAX_VALUE);
  }

  /** Returns whether a session from before the table's first batch could still be retained. */
  boolean isWithinFirstRetention() {
    return clockMillis < RETENTION_MILLIS;
  }

  /** Returns whether the shard has applied a batch that is not a refill. */
  boolean hasRecordedBatch() {
    return clockMillis > 0 || !sessions.isEmpty();
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /**
   * Returns whether a request may be recorded. New clients are refused first, and established ones,
   * whose next request replaces an old one or releases its refused ids, last.
   */
  public boolean hasRoom(WriteRequest request, long limitBytes) {
    ClientSession session = sessions.get(request.clientId());
    int allowedEighths;
    if (session == null) {
      allowedEighths = 9;
    } else if (session.findRequest(request.sequence()) >= 0) {
      return true;
    } else if (session.hasRefusedIdsBefore(request.minOpenSequence())) {
      allowedEighths = MAX_ALLOWED_EIGHTHS;
    } else {
      allowedEighths = session.getRequestCount() <= CLOSED_REQUEST_COUNT ? 10 : 11;
    }
    return 8 * heapBytes < allowedEighths * limitBytes;
  }

  /**
   * Expires the least recently used sessions of other clients until {@code request} has room. A
   * session stays for {@link #MIN_RETENTION_MILLIS}, unless the table is larger than admissions
   * make it, as after an upgrade. Only a leader calls it; see {@link #pollCountBound}.
   */
  public void freeRoom(WriteRequest request, long limitBytes) {
    boolean isOversized = 8 * heapBytes > MAX_ALLOWED_EIGHTHS * limitBytes;
    while (!hasRoom(request, limitBytes)) {
      String clientId = findOldestOtherClient(request.clientId());
      if (clientId == null || (!isOversized && getIdleMillis(clientId) <= MIN_RETENTION_MILLIS)) {
        return;
      }
      expireSession(clientId);
      hasUnloggedExpiry = true;
    }
  }

  /** Returns the next batch's {@link ShardBatch#sessionCountBound}. */
  public int pollCountBound() {
    int bound = hasUnloggedExpiry ? sessions.size() + 1 : 0;
    hasUnloggedExpiry = false;
    return bound;
  }

  /** Follows a leader's {@link #freeRoom}. */
  void applyCountBound(int bound) {
    while (bound > 0 && sessions.size() >= bound) {
      expireSession(sessions.firstKey());
    }
  }

  private @Nullable String findOldestOtherClient(String clientId) {
    for (String otherId : sessions.keySet()) {
      if (!otherId.equals(clientId)) {
        return otherId;
      }
    }
    return null;
  }

  private long getIdleMillis(String clientId) {
    return clockMillis - requireNonNull(sessions.get(clientId)).lastUseMillis;
  }

  public void recordAcceptance(ShardBatch.AcceptedWrite accepted) {
    ClientSession known = removeSession(accepted.clientId());
    ClientSession session = known == null ? new ClientSession() : known;
    if (known == null) {
      session.minOpenSequence = expiredSessions.findNextSequence(accepted.clientId());
    }
    session.lastUseMillis = clockMillis;
    if (session.findRequest(accepted.sequence()) < 0) {
      session.aliasHash = accepted.aliasHash();
    }
    session.maxStartMillis = Math.max(session.maxStartMillis, accepted.startMillis());
    session.minOpenSequence = Math.max(session.minOpenSequence, accepted.minOpenSequence());
    session.putRequest(accepted.sequence(), accepted.contentHash(), accepted.refusedIds());
    session.removeClosedPartialRequests();
    session.removeClosedRequests(CLOSED_REQUEST_COUNT);
    putSession(accepted.clientId(), session, /* isNew= */ known == null);
  }

  public void advanceClock(long elapsedMillis) {
    clockMillis += elapsedMillis;
    while (isOldestExpired()) {
      expireSession(sessions.firstKey());
    }
  }

  private void expireSession(String clientId) {
    ClientSession session = requireNonNull(removeSession(clientId));
    long lastSequence = session.streamIndexes().mapToLong(session::getSequence).max().orElse(0);
    expiredSessions.addClient(
        clientId, Math.max(session.minOpenSequence, lastSequence + 1), session.maxStartMillis);
  }

  private boolean isOldestExpired() {
    if (sessions.isEmpty()) {
      return false;
    }
    ClientSession oldest = requireNonNull(sessions.get(sessions.firstKey()));
    boolean isSmall =
        oldest.getRequestCount() <= 2 * CLOSED_REQUEST_COUNT
            && !oldest.hasRefusedIdsBefore(Long.MAX_VALUE);
    return (sessions.size() > MIN_SESSION_COUNT || !isSmall)
        && clockMillis - oldest.lastUseMillis
            > (sessions.size() > maxSessionCount ? MIN_RETENTION_MILLIS : RETENTION_MILLIS);
  }

  private @Nullable ClientSession removeSession(String clientId) {
    ClientSession session = sessions.remove(clientId);
    if (session != null) {
      heapBytes -= session.estimateHeapBytes(clientId);
    }
    return session;
  }

  @SuppressWarnings("ReferenceEquality") // It tells whether another table holds the string.
  private void putSession(String clientId, ClientSession session, boolean isNew) {
    if (isNew) {
      session.sharedClientId = clientId.intern();
      session.ownsClientId = session.sharedClientId == clientId;
    }
    sessions.put(session.sharedClientId, session);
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
        /* isSequenceWithoutToken= */ false,
        session.maxStartMillis,
        session.aliasHash);
  }
}
