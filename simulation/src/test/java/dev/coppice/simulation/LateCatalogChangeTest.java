package dev.coppice.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.client.ClientCore;
import dev.coppice.client.collection.CatalogCaller;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.client.collection.StaleChangeException;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CatalogOperation;
import dev.coppice.protocol.message.CatalogOperation.CreateCollection;
import dev.coppice.protocol.message.CatalogOperation.DeclareField;
import dev.coppice.protocol.message.CatalogOperation.DeleteAlias;
import dev.coppice.protocol.message.CatalogOperation.DeleteCollection;
import dev.coppice.protocol.message.CatalogOperation.SetAlias;
import dev.coppice.protocol.message.CollectionMessage.CatalogReply;
import dev.coppice.protocol.message.CollectionMessage.CatalogRequest;
import dev.coppice.protocol.message.CollectionOptions;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.simulation.ManualCluster.Server;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A change of the catalog has no effect once a later change of its name has been answered. */
final class LateCatalogChangeTest {
  private static final List<String> ADDRESSES = List.of("a0:1", "a1:1", "a2:1");
  private static final CatalogOperation CREATE =
      new CreateCollection("c", CollectionOptions.create(1));
  private static final CatalogOperation DELETE = new DeleteCollection("c");
  private static final CatalogOperation DECLARE =
      new DeclareField("c", new Field("size", FieldType.INTEGER));
  private static final CatalogOperation SET_ALIAS = new SetAlias("a", "c");
  private static final CatalogOperation RESET_ALIAS = new SetAlias("a", "default");
  private static final CatalogOperation DELETE_ALIAS = new DeleteAlias("a");

  /** The changes of one key each. */
  private static final List<List<CatalogOperation>> OPERATIONS_BY_KEY =
      List.of(
          List.of(CREATE, DELETE), List.of(SET_ALIAS, RESET_ALIAS, DELETE_ALIAS), List.of(DECLARE));

  /** {@code late} gets its version after {@code earlier}, and arrives after {@code later}. */
  record Case(
      List<CatalogOperation> earlier, CatalogOperation late, List<CatalogOperation> later) {}

  private ManualCluster cluster;
  private List<Server> servers;
  private ClientCore client;
  private int abandonedCount;

  static Stream<Case> listCases() {
    return Stream.of(
        new Case(List.of(CREATE), DELETE, List.of(CREATE)),
        new Case(List.of(CREATE), DELETE, List.of(DECLARE)),
        new Case(List.of(CREATE, SET_ALIAS), DELETE, List.of(DELETE, RESET_ALIAS)),
        new Case(List.of(), CREATE, List.of(DELETE)),
        new Case(List.of(CREATE, RESET_ALIAS), SET_ALIAS, List.of(RESET_ALIAS)),
        new Case(List.of(CREATE), SET_ALIAS, List.of(DELETE_ALIAS)),
        new Case(List.of(), SET_ALIAS, List.of(SET_ALIAS, CREATE)),
        new Case(List.of(CREATE), SET_ALIAS, List.of(DELETE, CREATE)),
        new Case(List.of(RESET_ALIAS), DELETE_ALIAS, List.of(RESET_ALIAS)),
        new Case(List.of(CREATE), DECLARE, List.of(DELETE, CREATE)));
  }

  static Stream<Case> listInterleavedCases() {
    return Stream.of(
        new Case(List.of(CREATE), SET_ALIAS, List.of(RESET_ALIAS)),
        new Case(List.of(CREATE, RESET_ALIAS), SET_ALIAS, List.of(DELETE_ALIAS)),
        new Case(List.of(CREATE, RESET_ALIAS), DELETE_ALIAS, List.of(SET_ALIAS)),
        new Case(List.of(), CREATE, List.of(DELETE)),
        new Case(List.of(CREATE), DELETE, List.of(CREATE)));
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("coppice.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void everyAnswerSupersedesEarlierRequestsAlsoAfterARestart(Case example) {
    startCluster(1);
    example.earlier().forEach(this::changeCatalog);
    long version = startChange(example.late());
    example.later().forEach(this::changeCatalog);
    List<CollectionInfo> expected = listCollections();
    servers = cluster.startCopies(servers, ADDRESSES);

    sendRequest(example.late(), version);
    changeCatalog(example.late(), CatalogCaller.UNPROVEN);

    assertThat(listCollections()).isEqualTo(expected);
  }

  /** {@code late} takes one or both of its steps between the two requests of {@code later}. */
  @ParameterizedTest
  @MethodSource("listInterleavedCases")
  void abandonedChangeDoesNotVoidALaterOne(Case example) {
    for (boolean hasVersion : List.of(true, false)) {
      startCluster(1);
      example.earlier().forEach(this::changeCatalog);
      long version = startChange(example.late());
      CatalogOperation later = example.later().getFirst();
      long laterVersion = startChange(later);
      var lateCaller = new CatalogCaller(hasVersion ? version : 0, version, () -> false);

      changeCatalog(example.late(), lateCaller);
      changeCatalog(later, new CatalogCaller(laterVersion, laterVersion, () -> true));

      List<String> actual = describeNames();
      startCluster(1);
      example.earlier().forEach(this::changeCatalog);
      changeCatalog(later);
      assertThat(actual).as("hasVersion=%s", hasVersion).isEqualTo(describeNames());
    }
  }

  @Test
  void rebuiltDirectoryDoesNotTakeAnotherChangeForTheRequestedOne() {
    startCluster(1);
    changeCatalog(CREATE);
    long version = startChange(RESET_ALIAS);
    changeCatalog(SET_ALIAS);
    cluster.haltGroups(ADDRESSES, Ids.DIRECTORY);
    cluster.runRepair(ADDRESSES);

    CoppiceException failure = changeCatalog(RESET_ALIAS, CatalogCaller.createEchoed(version));

    assertThat(failure).extracting(CoppiceException::getCode).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(changeCatalog(SET_ALIAS, CatalogCaller.createEchoed(version))).isNull();
    assertThat(describeNames()).contains("c[a]");
  }

  @Test
  void concurrentEqualChangesNeedNoFurtherEcho() {
    startCluster(1);
    List.of(CREATE, RESET_ALIAS).forEach(this::changeCatalog);
    long version = startChange(SET_ALIAS);
    var caller = new CatalogCaller(0, version, () -> false);

    cluster.await(
        () ->
            CompletableFuture.allOf(
                Stream.generate(() -> client.changeCatalog(SET_ALIAS, caller))
                    .limit(32)
                    .toArray(CompletableFuture<?>[]::new)));

    assertThat(describeNames()).contains("c[a]");
  }

  @Test
  void onlyAChangeThatCouldFollowALaterOneNeedsAnEcho() {
    startCluster(1);
    for (CatalogOperation operation : List.of(CREATE, DECLARE, SET_ALIAS)) {
      assertThat(changeCatalog(operation, CatalogCaller.UNPROVEN)).isNull();
      assertThat(changeCatalog(operation, CatalogCaller.UNPROVEN)).isNull();
    }

    for (CatalogOperation operation : List.of(RESET_ALIAS, DELETE_ALIAS, DELETE, CREATE, DECLARE)) {
      List<CollectionInfo> previous = listCollections();
      var stale = (StaleChangeException) changeCatalog(operation, CatalogCaller.UNPROVEN);
      assertThat(changeCatalog(operation, CatalogCaller.createEchoed(Long.MAX_VALUE)))
          .isInstanceOf(StaleChangeException.class);
      assertThat(listCollections()).isEqualTo(previous);
      var caller = CatalogCaller.createEchoed(stale.getCurrentVersion());
      assertThat(changeCatalog(operation, caller)).isNull();
      // A repetition recognizes its own effect.
      assertThat(changeCatalog(operation, caller)).isNull();
      assertThat(listCollections()).isNotEqualTo(previous);
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void answeredNamesStayUnchangedThroughDelaysPausesAndAbandonedChanges(long seed) {
    startCluster(seed);
    RandomGenerator random = cluster.events.getRandom();
    for (int round = 0; round < 20; round++) {
      cluster.network.addRule(
          (_, _, type) ->
              (type.equals("CatalogRequest") || type.equals("DirectoryRequest"))
                      && random.nextInt(4) == 0
                  ? MILLISECONDS.toNanos(random.nextInt(4000, 12_000))
                  : 0,
          SECONDS.toNanos(1));
      for (int index = 0; index < 6; index++) {
        abandonChange(chooseElement(chooseElement(OPERATIONS_BY_KEY)));
      }
      if (random.nextBoolean()) {
        chooseElement(servers).process.pause(SECONDS.toNanos(random.nextInt(1, 10)));
      }
      OPERATIONS_BY_KEY.forEach(operations -> changeCatalog(chooseElement(operations)));
      List<CollectionInfo> expected = listCollections();

      cluster.runSeconds(14);

      assertThat(listCollections()).as("round=%d", round).isEqualTo(expected);
    }
  }

  private void startCluster(long seed) {
    cluster = new ManualCluster(seed);
    servers = cluster.foundCluster(ADDRESSES, 3);
    client = cluster.connect(ADDRESSES);
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(cluster.events.getRandom().nextInt(elements.size()));
  }

  /** Starts {@code operation} in a client that is killed soon afterwards. */
  private void abandonChange(CatalogOperation operation) {
    SimulatedProcess process = cluster.createProcess();
    Transport transport =
        cluster.network.createTransport("abandoned" + abandonedCount++, process, Role.NODE);
    var changes = new ArrayList<CompletableFuture<?>>();
    process.execute(
        () ->
            changes.add(
                ClientCore.connect(process, transport, ADDRESSES, Duration.ofSeconds(30))
                    .thenCompose(core -> core.changeCatalog(operation))));
    cluster.events.runFor(MILLISECONDS.toNanos(cluster.events.getRandom().nextInt(5, 100)));
    process.kill();
  }

  private long startChange(CatalogOperation operation) {
    return ((CatalogReply) sendRequest(operation, 0)).startVersion();
  }

  private List<String> describeNames() {
    return listCollections().stream().map(info -> info.name() + info.aliases()).toList();
  }

  private Message sendRequest(CatalogOperation operation, long startVersion) {
    var request = new CatalogRequest(operation, startVersion);
    return cluster.await(() -> cluster.call(ADDRESSES.getFirst(), request));
  }

  /** Waits for the answer, which may be a refusal. */
  private void changeCatalog(CatalogOperation operation) {
    CoppiceException failure = changeCatalog(operation, CatalogCaller.WAITING);
    if (failure != null) {
      assertThat(failure.getCode()).isIn(ErrorCode.CONFLICT, ErrorCode.NOT_FOUND);
    }
  }

  private @Nullable CoppiceException changeCatalog(
      CatalogOperation operation, CatalogCaller caller) {
    Throwable failure =
        cluster.await(() -> client.changeCatalog(operation, caller).handle((_, cause) -> cause));
    return failure == null ? null : (CoppiceException) CoppiceException.unwrapFailure(failure);
  }

  private List<CollectionInfo> listCollections() {
    return cluster.await(client::listCollections);
  }
}
