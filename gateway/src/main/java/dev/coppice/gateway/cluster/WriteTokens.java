package dev.coppice.gateway.cluster;

import static java.util.Objects.requireNonNull;

import dev.coppice.client.WriteException;
import dev.coppice.client.WriteIdentity;
import dev.coppice.client.write.WriteTarget;
import dev.coppice.client.write.WrongTargetException;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.WriteToken;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The tokens with which an HTTP caller proves that it still waited at some point. The text is an
 * {@link HttpToken} in hexadecimal, its date, and its binding version: no binding for which it
 * stands is later. In a redirect a random turn key follows, by which an ID shard recognizes the
 * retries of a caller that has no client id. After a comma, a retry may name the token of its first
 * attempt, which then gives the {@link FirstAttempt}.
 */
public final class WriteTokens {
  public static final String HEADER = "Coppice-Write-Token";

  private static final Pattern TOKEN =
      Pattern.compile(
          "([0-9a-f]{16})([0-9a-f]{16})([0-7][0-9a-f]{15})"
              + "(?:-([0-7][0-9a-f]{15})([0-7][0-9a-f]{15})(?:-([0-7][0-9a-f]{15}))?)?"
              + "([0-9a-f]{16}|)");
  private static final int START_GROUP = 4;
  private static final int RECOVERY_VERSION_GROUP = 5;
  private static final int BINDING_VERSION_GROUP = 6;
  private static final int TURN_KEY_GROUP = 7;
  private static final HexFormat HEX = HexFormat.of();

  private final NodeAccess node;

  public WriteTokens(NodeAccess node) {
    this.node = node;
  }

  /** Returns null if the node is not ready, or is isolated, so that no other node could ask it. */
  public @Nullable String getToken() {
    TokenIssuer issuer = node.getTokenIssuer();
    return issuer == null || node.isIsolated()
        ? null
        : formatToken(issuer.issueToken()) + formatSuffix(issuer);
  }

  /** Returns a token for a redirect, which covers all acknowledged writes of the write's ids. */
  public CompletableFuture<String> issueToken(Cluster cluster, Write write) {
    return prepareNextToken(cluster, cluster.getSpec(), write)
        .thenApply(
            _ -> {
              String token = getToken();
              if (token == null) {
                throw new CoppiceException(
                    ErrorCode.UNAVAILABLE,
                    "the node is cut off from the cluster; try another node");
              }
              return token + HEX.toHexDigits(ThreadLocalRandom.current().nextLong());
            });
  }

  /** Returns {@code newToken} with the turn key of {@code staleToken}, if that has one. */
  public static String copyTurnKey(String staleToken, String newToken) {
    return newToken + matchToken(staleToken).group(TURN_KEY_GROUP);
  }

  /**
   * Returns whether {@code write} may be a retry. Only a dating client always says so, by naming
   * its first token.
   */
  public static boolean mayBeRetry(Write write, String text) {
    WriteIdentity identity = write.identity();
    return identity != null
        && (!FirstAttempt.isDatingClient(identity.clientId()) || text.indexOf(',') >= 0);
  }

  /**
   * Yields the collections that the name has left, and in which the first attempt of {@code write}
   * may have begun. It fails with {@link WrongTargetException} if it learns of another target.
   */
  public CompletableFuture<List<WriteTarget>> listFormerTargets(
      Cluster cluster, Write write, String text) {
    if (!mayBeRetry(write, text)) {
      return CompletableFuture.completedFuture(List.of());
    }
    if (isAlias(cluster)) {
      return listRetryTargets(cluster, write, text);
    }
    // The collection may have taken the name of a deleted alias.
    return cluster
        .mayHaveFormerTargets()
        .thenCompose(
            mayHaveTargets ->
                mayHaveTargets
                    ? listRetryTargets(cluster, write, text)
                    : CompletableFuture.completedFuture(List.of()));
  }

  private CompletableFuture<List<WriteTarget>> listRetryTargets(
      Cluster cluster, Write write, String text) {
    return (FirstAttempt.isDatingClient(requireNonNull(write.identity()).clientId())
            ? checkFirstToken(
                cluster, write, matchToken(text.substring(text.indexOf(',') + 1).strip()))
            // Only with the level's alias hashes can a shard tell a retry from a write by name.
            : CompletableFuture.completedFuture(issuesBindingVersions()))
        .thenCompose(
            mayHaveBegunElsewhere ->
                mayHaveBegunElsewhere
                    ? cluster.listFormerTargets()
                    : CompletableFuture.completedFuture(List.<CollectionRecord>of()))
        .thenApply(
            records ->
                records.stream().map(each -> new WriteTarget(each, /* isFormer= */ true)).toList());
  }

  /**
   * Yields false if {@code firstToken} proves that the write has not begun in a former target. It
   * first updates the map to that token's binding version, or from the directory if the token has
   * none. So the retry cannot begin in an earlier target, which accepts writes until it has
   * committed its fence.
   */
  private CompletableFuture<Boolean> checkFirstToken(
      Cluster cluster, Write write, Matcher firstToken) {
    CollectionSpec current = cluster.getSpec();
    String name = cluster.getBinding().name();
    long bindingVersion = parseBindingVersion(firstToken);
    return (bindingVersion == 0
            ? cluster.describeCollection(name).thenCompose(_ -> cluster.learnRecords(List.of()))
            : cluster.learnMapVersion(bindingVersion))
        .thenCompose(
            record ->
                record.getId() == current.id()
                    ? cluster.mayHaveFormerTargets()
                    : CompletableFuture.<Boolean>failedFuture(new WrongTargetException(name)))
        .thenCompose(
            mayHaveTargets ->
                mayHaveTargets && bindingVersion >= cluster.getBinding().version()
                    ? requireIssuer()
                        .resolveToken(
                            parseToken(firstToken), name, current, write.findTokenIds(current))
                        .thenApply(first -> first.tokensByShard() == null)
                    : CompletableFuture.completedFuture(mayHaveTargets));
  }

  private boolean issuesBindingVersions() {
    return requireIssuer().getBindingVersion() != 0;
  }

  /**
   * Runs {@code write} in {@code target}, without the rows whose ids may have been written since
   * the token {@code text}. After a stale failure, the node's next token covers the writes that
   * caused it. It fails with {@link WrongTargetException} if the write belongs in another
   * collection.
   */
  public CompletableFuture<@Nullable Void> write(
      Cluster cluster, WriteTarget target, Write write, String text, BooleanSupplier isAbandoned) {
    int commaIndex = text.indexOf(',');
    Matcher matcher = matchToken(commaIndex < 0 ? text : text.substring(0, commaIndex).strip());
    Matcher dated = commaIndex < 0 ? matcher : matchToken(text.substring(commaIndex + 1).strip());
    var firstAttempt =
        new FirstAttempt(
            parseGroup(dated, START_GROUP),
            parseGroup(dated, RECOVERY_VERSION_GROUP),
            /* mayHaveEffect= */ commaIndex >= 0 && dated.group(START_GROUP) != null);
    HttpToken token = parseToken(matcher);
    long turnKey = parseGroup(matcher, TURN_KEY_GROUP);
    TokenIssuer issuer = requireIssuer();
    CollectionSpec collection = target.record().spec();
    String name = target.isFormer() ? "" : cluster.getBinding().name();
    return issuer
        .resolveToken(token, name, collection, write.findTokenIds(collection))
        .<@Nullable Void>thenCompose(
            resolution -> {
              Map<Integer, WriteToken> tokens = resolution.tokensByShard();
              if (tokens != null && !target.isFormer() && precedesBinding(matcher, cluster)) {
                return refuseAsStale(
                    cluster, collection, write, describeSwitch(name, target.record()));
              }
              return tokens == null
                  ? refuseToken(cluster, collection, write, resolution.records())
                  : cluster.write(
                      write,
                      new HttpWriteCaller(
                          issuer, target, tokens, turnKey, firstAttempt, isAbandoned));
            });
  }

  public static String formatToken(HttpToken token) {
    return HEX.toHexDigits(token.nodeId())
        + HEX.toHexDigits(token.runId())
        + HEX.toHexDigits(token.counter());
  }

  /** Call it after the token is issued, so that the binding version covers that token. */
  private static String formatSuffix(TokenIssuer issuer) {
    FirstAttempt date = issuer.issueDate();
    if (date.equals(FirstAttempt.UNDATED)) {
      return "";
    }
    long bindingVersion = issuer.getBindingVersion();
    return "-"
        + HEX.toHexDigits(date.startMillis())
        + HEX.toHexDigits(date.recoveryVersion())
        + (bindingVersion == 0 ? "" : "-" + HEX.toHexDigits(bindingVersion));
  }

  /** Returns 0 if the token has none, or precedes a repair, which may have lost that version. */
  private long parseBindingVersion(Matcher token) {
    return parseGroup(token, RECOVERY_VERSION_GROUP) < requireIssuer().issueDate().recoveryVersion()
        ? 0
        : parseGroup(token, BINDING_VERSION_GROUP);
  }

  /**
   * Returns whether the alias may have switched after the binding version of {@code token}. The
   * issuer may not know that yet, and finds the token valid if the alias has returned to the same
   * target.
   */
  private boolean precedesBinding(Matcher token, Cluster cluster) {
    if (!isAlias(cluster)) {
      return false;
    }
    long bindingVersion = parseBindingVersion(token);
    return bindingVersion == 0
        ? issuesBindingVersions()
        : bindingVersion < cluster.getBinding().version();
  }

  private static boolean isAlias(Cluster cluster) {
    return !cluster.getBinding().name().equals(cluster.getRecord().name());
  }

  /** The issuer's {@code records} may show that only this gateway's map was out of date. */
  private CompletableFuture<@Nullable Void> refuseToken(
      Cluster cluster, CollectionSpec collection, Write write, List<CollectionRecord> records) {
    if (records.isEmpty()) {
      return refuseAsStale(
          cluster,
          collection,
          write,
          "the node that issued the write token is unknown, has restarted, does"
              + " not answer or did not know the collection");
    }
    String name = cluster.getBinding().name();
    return cluster
        .learnRecords(records)
        .<@Nullable Void>thenCompose(
            current ->
                current.getId() == collection.id()
                    ? refuseAsStale(cluster, collection, write, describeSwitch(name, current))
                    : CompletableFuture.failedFuture(new WrongTargetException(name)));
  }

  private static String describeSwitch(String name, CollectionRecord target) {
    return "the write token is from before name=%s stood for collection %s"
        .formatted(name, target.name());
  }

  private CompletableFuture<@Nullable Void> refuseAsStale(
      Cluster cluster, CollectionSpec collection, Write write, String reason) {
    return confirmTarget(cluster, collection, write)
        .thenCompose(_ -> prepareNextToken(cluster, collection, write))
        .<@Nullable Void>thenCompose(
            _ ->
                CompletableFuture.failedFuture(
                    new WriteException(
                        ErrorCode.UNAVAILABLE,
                        reason,
                        Arrays.stream(write.ids()).distinct().toArray(),
                        new long[0],
                        /* isStale= */ true)));
  }

  /**
   * A delete by filter has no identity by which a retry could find its first attempt. Its caller
   * continues in the collection that the refusal names, so the alias must still stand for that.
   */
  private static CompletableFuture<?> confirmTarget(
      Cluster cluster, CollectionSpec collection, Write write) {
    if (!(write instanceof Write.FilteredDelete) || !isAlias(cluster)) {
      return CompletableFuture.completedFuture(null);
    }
    String name = cluster.getBinding().name();
    return cluster
        .confirmRecord()
        .thenAccept(
            current -> {
              if (current.getId() != collection.id()) {
                throw new WrongTargetException(name);
              }
            });
  }

  private CompletableFuture<@Nullable Void> prepareNextToken(
      Cluster cluster, CollectionSpec collection, Write write) {
    TokenIssuer issuer = requireIssuer();
    NameBinding binding = cluster.getBinding();
    if (binding.isBound()) {
      issuer.recordBinding(binding);
    }
    return issuer.refreshShardTokens(collection, write.findTokenIds(collection));
  }

  private TokenIssuer requireIssuer() {
    TokenIssuer issuer = node.getTokenIssuer();
    if (issuer == null) {
      throw ClusterConnector.createNotReadyException();
    }
    return issuer;
  }

  /** Throws {@code INVALID_ARGUMENT} unless {@code text} has the form of a token. */
  private static Matcher matchToken(String text) {
    Matcher matcher = TOKEN.matcher(text);
    if (!matcher.matches()) {
      throw Limits.createInvalidArgument(
          "%s=%s is not the value of that header in a response".formatted(HEADER, text));
    }
    return matcher;
  }

  private static HttpToken parseToken(Matcher matcher) {
    return new HttpToken(parseGroup(matcher, 1), parseGroup(matcher, 2), parseGroup(matcher, 3));
  }

  /** An empty or absent group is 0. */
  private static long parseGroup(Matcher matcher, int group) {
    return HexFormat.fromHexDigitsToLong(Objects.requireNonNullElse(matcher.group(group), ""));
  }
}
