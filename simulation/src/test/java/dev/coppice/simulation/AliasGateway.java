package dev.coppice.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.coppice.client.ClientCore;
import dev.coppice.client.write.WriteCaller;
import dev.coppice.client.write.WriteTarget;
import dev.coppice.client.write.WrongTargetException;
import dev.coppice.gateway.cluster.Cluster;
import dev.coppice.gateway.cluster.NodeAccess;
import dev.coppice.gateway.cluster.TokenIssuer;
import dev.coppice.gateway.cluster.Write;
import dev.coppice.gateway.cluster.WriteTokens;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.cluster.NameBinding;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.FirstAttempt;
import dev.coppice.protocol.message.HttpToken;
import dev.coppice.protocol.message.HttpToken.Resolution;
import dev.coppice.protocol.message.WriteToken;
import dev.coppice.server.write.order.HttpTokenIssuer;
import dev.coppice.simulation.ManualCluster.Server;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A node's gateway for upserts through one alias, without HTTP: the real {@link WriteTokens} and
 * issuer, and a client. It tries the targets in the order of {@code WriteEndpoint}.
 */
final class AliasGateway implements TokenIssuer {
  private final ManualCluster cluster;
  private final Server server;
  private final ClientCore client;
  private final HttpTokenIssuer issuer;
  private final WriteTokens tokens;

  AliasGateway(ManualCluster cluster, Server server, String alias) {
    this.cluster = cluster;
    this.server = server;
    client = cluster.connect(List.of(server.address)).getCollection(alias);
    issuer = server.node.getTokenIssuer();
    tokens =
        new WriteTokens(
            createProxy(
                NodeAccess.class,
                (_, method, _) ->
                    switch (method.getName()) {
                      case "getTokenIssuer" -> this;
                      case "isIsolated" -> false;
                      default -> throw new UnsupportedOperationException(method.getName());
                    }));
  }

  /** Returns the token of a redirect of {@code write}. */
  String issueRedirectToken(Write write) {
    Cluster view = createClusterView();
    return cluster.await(() -> tokens.issueToken(view, write));
  }

  /** Runs one attempt with the token {@code header}, and returns the name of its collection. */
  String sendUpsert(Write.Upsert write, String header) {
    Cluster view = createClusterView();
    var formerTargets = awaitUnlessRerouted(() -> tokens.listFormerTargets(view, write, header));
    if (formerTargets.isPresent()) {
      var targets = new ArrayList<>(formerTargets.get());
      targets.add(new WriteTarget(view.getRecord(), /* isFormer= */ false));
      for (WriteTarget target : targets) {
        Optional<String> name =
            awaitUnlessRerouted(
                () ->
                    tokens
                        .write(view, target, write, header, () -> false)
                        .thenApply(_ -> target.record().name()));
        if (name.isPresent()) {
          return name.get();
        }
      }
    }
    return sendUpsert(write, header);
  }

  /** Returns empty if the request fails with {@link WrongTargetException}. */
  private <T> Optional<T> awaitUnlessRerouted(Supplier<CompletableFuture<T>> request) {
    try {
      return Optional.of(cluster.await(request));
    } catch (CompletionException e) {
      if (CoppiceException.unwrapFailure(e) instanceof WrongTargetException) {
        return Optional.empty();
      }
      throw e;
    }
  }

  @Override
  public HttpToken issueToken() {
    return issuer.issueToken();
  }

  @Override
  public FirstAttempt issueDate() {
    return issuer.issueDate();
  }

  @Override
  public long getBindingVersion() {
    return issuer.getBindingVersion();
  }

  @Override
  public void recordShardToken(int shardIndex, WriteToken token) {
    issuer.recordShardToken(shardIndex, token);
  }

  @Override
  public CompletableFuture<Void> refreshShardTokens(CollectionSpec collection, long[] ids) {
    int[] shardIndexes = HttpTokenIssuer.findShardIndexes(collection, ids);
    return callNode(() -> issuer.refreshShardTokens(collection, shardIndexes));
  }

  @Override
  public void recordBinding(NameBinding binding) {
    issuer.recordBinding(binding);
  }

  @Override
  public CompletableFuture<Resolution> resolveToken(
      HttpToken token, String name, CollectionSpec collection, long[] ids) {
    int[] shardIndexes = HttpTokenIssuer.findShardIndexes(collection, ids);
    return callNode(() -> issuer.resolveToken(token, name, collection, shardIndexes));
  }

  @SuppressWarnings("unchecked") // The argument of learnRecords has that type.
  private Cluster createClusterView() {
    CollectionRecord record = cluster.await(() -> client.learnRecords(List.of()));
    return createProxy(
        Cluster.class,
        (_, method, arguments) ->
            switch (method.getName()) {
              case "getRecord" -> record;
              case "getSpec" -> record.spec();
              case "getBinding" -> client.getLastBinding();
              case "learnRecords" -> client.learnRecords((List<CollectionRecord>) arguments[0]);
              case "describeCollection" -> client.describeCollection();
              case "learnMapVersion" -> client.learnMapVersion((long) arguments[0]);
              case "mayHaveFormerTargets" -> completedFuture(true);
              case "listFormerTargets" -> client.listFormerTargets();
              case "write" -> {
                var write = (Write.Upsert) arguments[0];
                yield client.upsert(
                    write.ids(), write.vectors(), write.identity(), (WriteCaller) arguments[1]);
              }
              default -> throw new UnsupportedOperationException(method.getName());
            });
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private <T> CompletableFuture<T> callNode(Supplier<CompletableFuture<T>> start) {
    return completedFuture(start)
        .thenComposeAsync(Supplier::get, server.process)
        .thenApplyAsync(Function.identity(), cluster.clientProcess);
  }
}
