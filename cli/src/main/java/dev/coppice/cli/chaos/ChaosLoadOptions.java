package dev.coppice.cli.chaos;

import dev.coppice.cli.common.Arguments;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Option;

/** The options of the load that {@code chaos} and {@code chaos record} send. */
final class ChaosLoadOptions {
  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      description = "How long to run (default: ${DEFAULT-VALUE}).")
  private int durationSeconds = 180;

  @Option(
      names = "--points",
      paramLabel = "N",
      description = "The number of ids that are written (default: ${DEFAULT-VALUE}).")
  private int pointCount = 10_000;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "The requests started per second, of which 30%% are writes (default: ${DEFAULT-VALUE}).")
  private int requestRate = 200;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "The seed of the requests and faults (default: random).")
  private long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

  Duration getDuration() {
    return Duration.ofSeconds(Arguments.checkRange("--duration", durationSeconds, 1, 86_400));
  }

  RecordedLoad.Options toLoadOptions(boolean hasPayloads) {
    return new RecordedLoad.Options(
        Arguments.checkRange("--points", pointCount, 1, 1_000_000),
        Arguments.checkRange("--rate", requestRate, 1, 100_000),
        seed,
        hasPayloads);
  }
}
