package dev.coppice.bench.workload;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** The named workloads, with their default phase duration and write rate. */
public enum Scenario {
  STEADY(30, 580),
  UNIFORM(30, 580),
  HOTSPOT(30, 580),
  HOTSPOT_ENDING(25, 580),
  HOTSPOT_JUMP(120, 580),
  HOTSPOT_RAMP(30, 580),
  HOTSPOT_SEQUENCE(60, 580),
  HOTSPOT_ALTERNATING(420, 580),
  HOTSPOT_MOVING(20, 580),
  HOTSPOT_ARRIVING(30, 580),
  FAR_QUERIES(30, 0),
  REPEATED_QUERY(60, 580),
  IDENTICAL_VECTORS(60, 580),
  MOVING_CELL(60, 5_000),
  STALE_ROUTERS(60, 10_000),
  GROWTH(30, 20_000),
  SHRINK(60, 20_000),
  CHURN(300, 5_000);

  private final double defaultDurationSeconds;
  private final double defaultWriteRate;

  Scenario(double defaultDurationSeconds, double defaultWriteRate) {
    this.defaultDurationSeconds = defaultDurationSeconds;
    this.defaultWriteRate = defaultWriteRate;
  }

  /** Returns the scenario whose {@link #toString} is {@code name}. */
  public static Scenario parseName(String name) {
    return Arrays.stream(values())
        .filter(scenario -> scenario.toString().equals(name))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "name=%s is not arcs, blobs, drives, grains, towns or one of %s"
                        .formatted(name, List.of(values()))));
  }

  public double getDefaultDurationSeconds() {
    return defaultDurationSeconds;
  }

  public double getDefaultWriteRate() {
    return defaultWriteRate;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
