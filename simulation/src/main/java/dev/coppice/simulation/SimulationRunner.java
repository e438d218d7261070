package dev.coppice.simulation;

import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** Runs a range of seeds on all cores. A single seed also prints its faults and its stack trace. */
public final class SimulationRunner {
  private SimulationRunner() {}

  /** Takes {@code FIRST_SEED SEED_COUNT}, and exits with status 1 if a seed fails. */
  public static void main(String[] args) {
    if (args.length != 2 || !args[0].matches("\\d{1,18}") || !args[1].matches("[1-9]\\d{0,17}")) {
      System.err.println("usage: SimulationRunner FIRST_SEED SEED_COUNT (SEED_COUNT >= 1)");
      System.exit(2);
    }
    long firstSeed = Long.parseLong(args[0]);
    long seedCount = Long.parseLong(args[1]);
    Consumer<String> trace = seedCount == 1 ? System.out::println : _ -> {};
    var total = new Coverage();
    var failedSeeds = new ConcurrentSkipListSet<Long>();
    LongStream.range(firstSeed, firstSeed + seedCount)
        .parallel()
        .forEach(
            seed -> {
              try {
                Coverage coverage = new Simulation(seed, trace).run();
                synchronized (total) {
                  total.addAll(coverage);
                }
              } catch (RuntimeException | AssertionError | StackOverflowError e) {
                failedSeeds.add(seed);
                System.out.printf("FAILED seed=%d %s%n", seed, e);
                if (seedCount == 1) {
                  e.printStackTrace(System.out);
                }
              }
            });
    total.counts().forEach((name, count) -> System.out.printf("%s=%d%n", name, count));
    System.out.printf("%d of %d seeds failed: %s%n", failedSeeds.size(), seedCount, failedSeeds);
    System.exit(failedSeeds.isEmpty() ? 0 : 1);
  }
}
