package dev.coppice.simulation;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Runs a range of seeds on all cores. A single seed also prints its trace. */
public final class SimulationRunner {
  private static final String STOP_OPTION = "--stop-at-failure";

  private final long endSeed;
  private final LongFunction<Scenario> chooseScenario;
  private final boolean isTraced;
  private final boolean stopsAtFailure;
  private final AtomicLong nextSeed;
  private final Coverage total = new Coverage();
  private final TreeSet<Long> failedSeeds = new TreeSet<>();
  private final Map<KnownWait, Long> seedCountsByKnownWait = new EnumMap<>(KnownWait.class);
  private long finishedCount;

  private SimulationRunner(
      long firstSeed,
      long seedCount,
      LongFunction<Scenario> chooseScenario,
      boolean stopsAtFailure) {
    this.chooseScenario = chooseScenario;
    this.stopsAtFailure = stopsAtFailure;
    nextSeed = new AtomicLong(firstSeed);
    endSeed = firstSeed + seedCount;
    isTraced = seedCount == 1;
  }

  /** Exits with status 1 if a seed fails, and with status 2 if {@code args} is invalid. */
  public static void main(String[] args) {
    List<String> values = Arrays.stream(args).filter(arg -> !arg.equals(STOP_OPTION)).toList();
    List<String> names = Arrays.stream(Scenario.values()).map(Scenario::name).toList();
    if (values.size() < 2
        || values.size() > 3
        || !values.get(0).matches("\\d{1,18}")
        || !values.get(1).matches("[1-9]\\d{0,17}")
        || (values.size() == 3 && !names.contains(values.get(2)))) {
      System.err.printf(
          "invalid arguments %s%nusage: FIRST_SEED SEED_COUNT [SCENARIO] [%s]%nscenarios: %s%n",
          List.of(args), STOP_OPTION, String.join(" ", names));
      System.exit(2);
    }
    var runner =
        new SimulationRunner(
            Long.parseLong(values.get(0)),
            Long.parseLong(values.get(1)),
            values.size() == 3 ? _ -> Scenario.valueOf(values.get(2)) : Scenario::chooseScenario,
            values.size() < args.length);
    System.exit(runner.runAll() ? 0 : 1);
  }

  private boolean runAll() {
    int threadCount = Runtime.getRuntime().availableProcessors();
    try (var executor = Executors.newFixedThreadPool(threadCount)) {
      for (int index = 0; index < threadCount; index++) {
        executor.execute(this::runSeeds);
      }
    }
    new TreeMap<>(total.counts())
        .forEach((name, count) -> System.out.printf("%s=%d%n", name, count));
    seedCountsByKnownWait.forEach(
        (knownWait, count) ->
            System.out.printf("%d seeds had the expected failure %s%n", count, knownWait));
    System.out.printf(
        "%d of %d seeds failed: %s%n", failedSeeds.size(), finishedCount, failedSeeds);
    return failedSeeds.isEmpty();
  }

  private void runSeeds() {
    Consumer<String> trace = isTraced ? System.out::println : _ -> {};
    for (long seed = nextSeed.getAndIncrement();
        seed < endSeed;
        seed = nextSeed.getAndIncrement()) {
      Scenario scenario = chooseScenario.apply(seed);
      try {
        recordSuccess(Simulation.run(scenario, seed, trace));
      } catch (RuntimeException | Error e) {
        recordFailure(seed, scenario, e);
      }
    }
  }

  private synchronized void recordSuccess(Coverage coverage) {
    finishedCount++;
    total.addAll(coverage);
    for (KnownWait knownWait : KnownWait.values()) {
      if (knownWait.hasOccurred(coverage)) {
        seedCountsByKnownWait.merge(knownWait, 1L, Long::sum);
      }
    }
  }

  private synchronized void recordFailure(long seed, Scenario scenario, Throwable failure) {
    finishedCount++;
    failedSeeds.add(seed);
    System.out.printf("FAILED seed=%d scenario=%s %s%n", seed, scenario, failure);
    if (isTraced) {
      failure.printStackTrace(System.out);
    }
    if (stopsAtFailure) {
      nextSeed.set(endSeed);
    }
  }
}
