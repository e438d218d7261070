package dev.coppice.cli.chaos;

import dev.coppice.bench.history.HistoryEvent;
import dev.coppice.bench.history.HistoryWriter;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.collection.CatalogCaller;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.client.rpc.Replies;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeleteAlias;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.CoppiceException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Changes several pairs of a collection and an alias in turn. For each name it abandons one change,
 * and waits for the answer to another. The pair must then stay as it is until its next turn.
 */
final class CatalogLoad {
  /** A pair rests while the others have their turns, which outlasts most pauses of a node. */
  private static final int PAIR_COUNT = 16;

  private static final Duration TURN_INTERVAL = Duration.ofMillis(500);

  /** {@code aliasTarget} is empty if the alias does not exist. */
  private record PairState(boolean hasCollection, String aliasTarget) {}

  private final CoppiceClient client;
  private final HistoryWriter history;
  private final SplittableRandom random;
  private final Map<Integer, PairState> expectedStatesByIndex = new HashMap<>();

  CatalogLoad(CoppiceClient client, HistoryWriter history, long seed) {
    this.client = client;
    this.history = history;
    random = new SplittableRandom(seed);
  }

  void sendChangesUntil(BooleanSupplier isDone) {
    for (int index = 0; !isDone.getAsBoolean(); index = (index + 1) % PAIR_COUNT) {
      try {
        runTurn(index);
      } catch (CoppiceException _) {
        // A change with an unknown outcome may still apply, so the pair has no expected state.
      }
      LockSupport.parkNanos(TURN_INTERVAL.toNanos());
    }
  }

  private void runTurn(int index) {
    String name = "collection_" + index;
    String alias = "alias_" + index;
    long startNanos = history.getNowNanos();
    PairState actual = readState(name, alias);
    PairState expected = expectedStatesByIndex.remove(index);
    if (expected != null && !actual.equals(expected)) {
      history.add(
          new HistoryEvent.ClusterFailure(
              startNanos,
              history.getNowNanos(),
              "a late change has turned %s and %s from %s into %s"
                  .formatted(name, alias, expected, actual)));
    }
    changeName(
        List.of(
            new SetAlias(alias, name),
            new SetAlias(alias, CollectionSpec.DEFAULT_NAME),
            new DeleteAlias(alias)));
    changeName(
        List.of(
            new CreateCollection(name, CollectionOptions.create(1).withShardCount(1)),
            new DeleteCollection(name)));
    expectedStatesByIndex.put(index, readState(name, alias));
  }

  private void changeName(List<CatalogOperation> choices) {
    var _ = client.changeCatalogAsync(choices.get(random.nextInt(choices.size())));
    CatalogOperation operation = choices.get(random.nextInt(choices.size()));
    try {
      client.changeCatalogAsync(operation, CatalogCaller.WAITING).join();
    } catch (CompletionException e) {
      if (!(e.getCause() instanceof CoppiceException failure)) {
        throw e;
      }
      if (!Replies.isFinal(failure.getCode())) {
        throw failure;
      }
    }
  }

  private PairState readState(String name, String alias) {
    List<CollectionInfo> collections = client.listCollections();
    return new PairState(
        collections.stream().anyMatch(collection -> collection.name().equals(name)),
        collections.stream()
            .filter(collection -> collection.aliases().contains(alias))
            .map(CollectionInfo::name)
            .findFirst()
            .orElse(""));
  }
}
