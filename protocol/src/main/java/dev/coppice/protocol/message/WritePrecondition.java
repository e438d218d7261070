package dev.coppice.protocol.message;

import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.schema.Added;
import org.jspecify.annotations.Nullable;

/**
 * The conditions under which an ID shard accepts the rows of a write. Above all, every accepted
 * write of a row's id must have started before {@code token} was issued. Some components remain
 * only for the layout; {@link #create} hides that.
 *
 * @param token was issued while the caller still waited
 * @param latestToken if {@code isRenewed}, it has the request's start
 * @param lateNanos positive if the caller is no longer known to wait
 * @param hasCallerIdentity the caller chose the client id and sequence, and may repeat the request
 * @param isSequenceWithoutToken unused
 * @param forbidsOverwrite a row is refused if its id has another vector
 * @param skippedIds the ids whose rows must be refused, in increasing order
 * @param httpConnection unused
 * @param turnKey if not 0, it identifies the attempts of a caller that has no identity
 * @param routeVersion see {@link RoutedMessage#routeVersion}
 * @param firstAttempt null if the request is undated
 * @param checkedRecordVersion if not 0, the sender has checked the payloads of all shards' rows
 *     against that version of the collection's record, and must do so again after a declaration
 * @param followsOwnWrites the client's sequences are in the order of its calls, so its write with a
 *     lower sequence does not make this one stale
 * @param aliasHash if not 0, it identifies the alias through which a caller with undated retries
 *     writes. With {@link #FENCED_ROUTE_VERSION}, only a write through that alias is an earlier
 *     attempt.
 */
public record WritePrecondition(
    WriteToken token,
    WriteToken latestToken,
    long lateNanos,
    boolean isRenewed,
    boolean hasCallerIdentity,
    boolean isSequenceWithoutToken,
    boolean forbidsOverwrite,
    long[] skippedIds,
    HttpConnection httpConnection,
    @Added long turnKey,
    @Added long routeVersion,
    @Added @Nullable FirstAttempt firstAttempt,
    @Added long checkedRecordVersion,
    @Added boolean followsOwnWrites,
    @Added int aliasHash) {
  /** Unused; both components are 0. */
  public record HttpConnection(long connectionId, long requestIndex) {}

  /** Precedes every fence, so the write only continues where an earlier attempt was accepted. */
  public static final long FENCED_ROUTE_VERSION = -1;

  private static final long[] NO_IDS = {};
  private static final HttpConnection NO_CONNECTION = new HttpConnection(0, 0);

  /**
   * Creates the precondition of one attempt.
   *
   * @param previousToken that of the reply to the request's previous attempt, or {@code NONE}
   * @param isFinal see {@link #isFinal}
   */
  public static WritePrecondition create(
      WriteToken token,
      WriteToken previousToken,
      boolean isFinal,
      boolean hasCallerIdentity,
      boolean forbidsOverwrite,
      long turnKey) {
    long startCounter =
        previousToken.runId() == token.runId()
            ? previousToken.requestStartCounter()
            : WriteToken.UNKNOWN_START;
    return new WritePrecondition(
        token,
        token.withRequestStartCounter(startCounter),
        /* lateNanos= */ isFinal ? 1 : 0,
        /* isRenewed= */ true,
        hasCallerIdentity,
        /* isSequenceWithoutToken= */ false,
        forbidsOverwrite,
        NO_IDS,
        NO_CONNECTION,
        turnKey,
        /* routeVersion= */ 0,
        /* firstAttempt= */ null,
        /* checkedRecordVersion= */ 0,
        /* followsOwnWrites= */ false,
        /* aliasHash= */ 0);
  }

  /** Creates that of a first attempt, whose caller still waits and has no identity. */
  public static WritePrecondition create(WriteToken token) {
    return create(
        token,
        WriteToken.NONE,
        /* isFinal= */ false,
        /* hasCallerIdentity= */ false,
        /* forbidsOverwrite= */ false,
        /* turnKey= */ 0);
  }

  public WritePrecondition withSkippedIds(long[] ids) {
    return copy(ids, routeVersion, checkedRecordVersion, firstAttempt, followsOwnWrites, aliasHash);
  }

  public WritePrecondition withRoute(long version, long checkedVersion, int newAliasHash) {
    return version == routeVersion
            && checkedVersion == checkedRecordVersion
            && newAliasHash == aliasHash
        ? this
        : copy(skippedIds, version, checkedVersion, firstAttempt, followsOwnWrites, newAliasHash);
  }

  /** Returns whether a later record of the collection can refuse the write, without a deletion. */
  public boolean dependsOnRecord() {
    return routeVersion != 0 || checkedRecordVersion != 0;
  }

  /** Returns whether the sender must route or check the write again, by {@code record}. */
  public boolean isOutdatedBy(CollectionRecord record) {
    return record.fences(routeVersion)
        || (checkedRecordVersion != 0 && checkedRecordVersion < record.fields().version());
  }

  public WritePrecondition withFirstAttempt(FirstAttempt attempt) {
    return copy(
        skippedIds, routeVersion, checkedRecordVersion, attempt, followsOwnWrites, aliasHash);
  }

  public WritePrecondition withOwnWritesFollowed() {
    return copy(
        skippedIds,
        routeVersion,
        checkedRecordVersion,
        firstAttempt,
        /* newFollowsOwnWrites= */ true,
        aliasHash);
  }

  public FirstAttempt getFirstAttempt() {
    return firstAttempt == null ? FirstAttempt.UNDATED : firstAttempt;
  }

  private WritePrecondition copy(
      long[] ids,
      long newRouteVersion,
      long newCheckedVersion,
      @Nullable FirstAttempt attempt,
      boolean newFollowsOwnWrites,
      int newAliasHash) {
    return new WritePrecondition(
        token,
        latestToken,
        lateNanos,
        isRenewed,
        hasCallerIdentity,
        isSequenceWithoutToken,
        forbidsOverwrite,
        ids,
        httpConnection,
        turnKey,
        newRouteVersion,
        attempt,
        newCheckedVersion,
        newFollowsOwnWrites,
        newAliasHash);
  }

  /** Returns whether the sender cannot use a later token, because its caller may have left. */
  public boolean isFinal() {
    return isRenewed && lateNanos > 0;
  }

  /** Returns whether a retry with a later token may follow if the shard finds a row stale. */
  public boolean mayBeRepeated() {
    return !isFinal() || hasCallerIdentity || turnKey != 0;
  }
}
