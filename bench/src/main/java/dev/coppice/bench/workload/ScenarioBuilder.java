package dev.coppice.bench.workload;

import dev.coppice.bench.data.Dataset;
import dev.coppice.bench.data.Points;
import dev.coppice.bench.data.RandomStream;
import dev.coppice.bench.data.Rows;
import dev.coppice.bench.workload.Writes.Mutation;
import dev.coppice.geometry.Distance;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;

/** Composes the phases of one scenario. */
final class ScenarioBuilder {
  private static final int QUERY_ROW_COUNT = 100_000;

  private static final double HOT_DATA_FRACTION = 0.005;
  private static final int MAX_REGION_COUNT = 8;
  private static final int MOVING_REGION_COUNT = 4;
  private static final double FAR_OFFSET = 1e6;
  private static final int RAMP_STEP_COUNT = 8;
  private static final int SEQUENCE_STEP_COUNT = 30;
  private static final double ALTERNATION_SECONDS = 10;
  private static final double MAX_SECONDS_BEFORE_JUMP = 10;

  /** Outlasts the 310 s for which unneeded caches are kept. */
  private static final double MAX_COOL_DOWN_SECONDS = 340;

  private static final int IDENTICAL_VECTOR_COUNT = 200_000;
  private static final double IDENTICAL_QUERY_SHARE = 0.01;
  private static final double MOVING_CELL_QUERY_SHARE = 0.1;
  private static final int GROWTH_STEP_COUNT = 5;
  private static final int INITIAL_SIZE_DIVISOR = 100;
  private static final int STALE_CLIENT_COUNT = 2_000;

  /** A region and the queries of which a share falls into it. */
  private record Hotspot(Rows region, Rows queries) {}

  private final WorkloadSpec spec;
  private final Dataset dataset;
  private final RandomStream stream;
  private final Rows base;
  private final Rows uniformQueries;
  private final WritePatterns patterns;
  private final List<Phase> phases = new ArrayList<>();
  private long writeCount;

  ScenarioBuilder(WorkloadSpec spec, Dataset dataset) {
    this.spec = spec;
    this.dataset = dataset;
    stream = new RandomStream(spec.seed()).derive("scenario");
    base = createBase();
    uniformQueries = dataset.uniformQueries().limit(QUERY_ROW_COUNT);
    patterns = new WritePatterns(dataset, base.count(), stream.derive("writes"));
  }

  Workload buildWorkload() {
    double seconds = spec.durationSeconds();
    switch (spec.scenario()) {
      case STEADY ->
          addMixedPhase("steady", seconds, dataset.skewedQueries().limit(QUERY_ROW_COUNT));
      case UNIFORM -> addMixedPhase("uniform", seconds, uniformQueries);
      case HOTSPOT, HOTSPOT_ENDING -> {
        addMixedPhase("uniform", seconds, uniformQueries);
        List<Hotspot> hotspots = createHotspotPair();
        addHotPhase("hotspot-1", seconds, hotspots.getFirst());
        addHotPhase("hotspot-2", seconds, hotspots.getLast());
        if (spec.scenario() == Scenario.HOTSPOT_ENDING) {
          addMixedPhase("cool-down", 2 * seconds, uniformQueries);
        }
      }
      case HOTSPOT_JUMP -> {
        addMixedPhase("uniform", Math.min(seconds, MAX_SECONDS_BEFORE_JUMP), uniformQueries);
        Rows region = findRegion(MAX_REGION_COUNT + 2);
        addHotPhase("hotspot", seconds, createHotspot(region, spec.hotQueryShare()));
      }
      case HOTSPOT_RAMP -> addRampPhases();
      case HOTSPOT_SEQUENCE -> addSequencePhases();
      case HOTSPOT_ALTERNATING -> addAlternatingPhases();
      case HOTSPOT_MOVING -> {
        addMixedPhase("uniform", seconds, uniformQueries);
        for (int index = 0; index < MOVING_REGION_COUNT; index++) {
          addHotPhase(
              "hotspot-" + (index + 1),
              seconds,
              createHotspot(findRegion(index), spec.hotQueryShare()));
        }
      }
      case HOTSPOT_ARRIVING -> {
        addMixedPhase("uniform", seconds, uniformQueries);
        Rows region = findRegion(MAX_REGION_COUNT + 1);
        double offset = 2 * computeDistance(region, region.count() - 1, region);
        addHotPhase(
            "arriving", seconds, createHotspot(shiftRows(region, offset), spec.hotQueryShare()));
      }
      case FAR_QUERIES -> addMixedPhase("far", seconds, shiftRows(uniformQueries, FAR_OFFSET));
      case REPEATED_QUERY -> {
        addMixedPhase("uniform", seconds, uniformQueries);
        addMixedPhase(
            "repeated-query", seconds, mixQueries(uniformQueries.limit(1), spec.hotQueryShare()));
      }
      case IDENTICAL_VECTORS ->
          addMixedPhase(
              "identical-vectors",
              seconds,
              mixQueries(dataset.base().limit(1), IDENTICAL_QUERY_SHARE));
      case MOVING_CELL -> addMovingCellPhases();
      case STALE_ROUTERS -> addStaleRouterPhases();
      case GROWTH -> {
        addGrowthPhases();
        addSettledPhase();
      }
      case SHRINK -> {
        addShrinkPhase(0, base.count());
        addSettledPhase();
      }
      case CHURN ->
          addPhase("churn", seconds, uniformQueries, spec.writeRate(), patterns.createChurn());
    }
    int staleClientCount = spec.scenario() == Scenario.STALE_ROUTERS ? STALE_CLIENT_COUNT : 0;
    return new Workload(
        spec.k(), Points.createWithRowIds(base), List.copyOf(phases), staleClientCount);
  }

  private Rows createBase() {
    long count = dataset.base().count();
    return switch (spec.scenario()) {
      case IDENTICAL_VECTORS ->
          dataset.base().select(count + IDENTICAL_VECTOR_COUNT, row -> row < count ? row : 0);
      case GROWTH -> getArrivals().limit(Math.ceilDiv(count, INITIAL_SIZE_DIVISOR));
      case STALE_ROUTERS -> dataset.orderedBase().limit(Math.ceilDiv(count, 2));
      default -> dataset.base();
    };
  }

  private Rows getArrivals() {
    return spec.isDrifting() ? dataset.orderedBase() : dataset.shuffledBase();
  }

  /** Uses a region of its own, so that it can follow another scenario on the same cluster. */
  private void addRampPhases() {
    Rows region = findRegion(MAX_REGION_COUNT);
    addMixedPhase("uniform", spec.durationSeconds(), uniformQueries);
    for (int step = 1; step <= RAMP_STEP_COUNT; step++) {
      Hotspot hotspot = createHotspot(region, spec.hotQueryShare() * step / (RAMP_STEP_COUNT + 1));
      addHotPhase("ramp-" + step, spec.durationSeconds() / RAMP_STEP_COUNT, hotspot);
    }
    addHotPhase("hotspot", spec.durationSeconds(), createHotspot(region, spec.hotQueryShare()));
  }

  /** A ramp of queries and writes, a jump elsewhere, and a phase for faults at that peak. */
  private void addSequencePhases() {
    double seconds = spec.durationSeconds();
    List<Hotspot> hotspots = createHotspotPair();
    addMixedPhase("uniform", seconds, uniformQueries);
    for (int step = 1; step <= SEQUENCE_STEP_COUNT; step++) {
      double intensity = (double) step / SEQUENCE_STEP_COUNT;
      addHotPhase(
          "ramp-" + step,
          seconds / SEQUENCE_STEP_COUNT,
          createHotspot(hotspots.getFirst().region(), intensity * spec.hotQueryShare()),
          intensity * spec.hotWriteRate());
    }
    addHotPhase("jump", seconds, hotspots.getLast());
    addHotPhase("faults", seconds, hotspots.getLast());
  }

  private void addAlternatingPhases() {
    List<Hotspot> hotspots = createHotspotPair();
    addMixedPhase("uniform", ALTERNATION_SECONDS, uniformQueries);
    for (int index = 0; index * ALTERNATION_SECONDS < spec.durationSeconds(); index++) {
      addHotPhase(
          "hotspot-%d-round-%d".formatted(index % 2 + 1, index / 2 + 1),
          ALTERNATION_SECONDS,
          hotspots.get(index % 2));
    }
    addMixedPhase(
        "cool-down", Math.min(spec.durationSeconds(), MAX_COOL_DOWN_SECONDS), uniformQueries);
  }

  private void addMovingCellPhases() {
    Rows region = findRegion(0);
    Rows queries = mixQueries(region, MOVING_CELL_QUERY_SHARE);
    addPhase(
        "grow",
        spec.durationSeconds(),
        queries,
        spec.writeRate(),
        patterns.createRegionWrites(region));
    addBatchPhase(
        "shrink",
        queries,
        new Writes(writeCount, row -> Mutation.createDelete(base.count() + row)));
    addPhase(
        "rewrite",
        spec.durationSeconds(),
        queries,
        spec.writeRate(),
        patterns.createRegionUpdates(region));
    Writes writes =
        takeWrites(spec.durationSeconds() * spec.writeRate(), patterns.createRegionUpdates(region));
    phases.add(
        new Phase(
            "move",
            spec.durationSeconds(),
            spec.queryRate(),
            queries,
            spec.writeRate(),
            writes,
            true));
  }

  private void addGrowthPhases() {
    Rows arrivals = getArrivals();
    long addedCount = arrivals.count() - base.count();
    for (int step = 0; step < GROWTH_STEP_COUNT; step++) {
      long firstRow = base.count() + addedCount * step / GROWTH_STEP_COUNT;
      long endRow = base.count() + addedCount * (step + 1) / GROWTH_STEP_COUNT;
      Rows queries =
          spec.isDrifting()
              ? createEarlyQueries((double) firstRow / arrivals.count())
              : uniformQueries;
      addBatchPhase(
          "growth-" + (step + 1),
          queries,
          new Writes(
              endRow - firstRow, row -> new Mutation(firstRow + row, arrivals, firstRow + row)));
    }
  }

  /**
   * Grows and shrinks half of the clusters, so that a client's copy of the other half stays valid.
   */
  private void addStaleRouterPhases() {
    long addedCount = dataset.base().count() - base.count();
    if (addedCount > 0) {
      Rows arrivals =
          Dataset.shuffleRows(dataset.orderedBase().select(addedCount, row -> base.count() + row));
      addBatchPhase(
          "growth",
          createEarlyQueries(0.5),
          new Writes(addedCount, row -> new Mutation(base.count() + row, arrivals, row)));
      addShrinkPhase(base.count(), addedCount);
    }
    addSettledPhase();
  }

  /** Deletes 9 of every 10 of the {@code idCount} ids from {@code firstId} on. */
  private void addShrinkPhase(long firstId, long idCount) {
    addBatchPhase(
        "shrink",
        uniformQueries,
        new Writes(
            idCount - Math.ceilDiv(idCount, 10),
            row -> Mutation.createDelete(firstId + row + row / 9 + 1)));
  }

  private void addSettledPhase() {
    phases.add(
        new Phase(
            "settled",
            spec.durationSeconds(),
            spec.queryRate(),
            uniformQueries,
            0,
            Writes.NONE,
            false));
  }

  private void addMixedPhase(String name, double seconds, Rows queries) {
    addPhase(name, seconds, queries, spec.writeRate(), patterns.createMixedWrites());
  }

  private void addHotPhase(String name, double seconds, Hotspot hotspot) {
    addHotPhase(name, seconds, hotspot, spec.hotWriteRate());
  }

  private void addHotPhase(String name, double seconds, Hotspot hotspot, double hotWriteRate) {
    double rate = spec.writeRate() + hotWriteRate;
    LongFunction<Mutation> hotWrites = patterns.createRegionWrites(hotspot.region());
    LongFunction<Mutation> mixedWrites = patterns.createMixedWrites();
    RandomStream choices = stream.derive("hot writes");
    addPhase(
        name,
        seconds,
        hotspot.queries(),
        rate,
        index ->
            (choices.createGenerator(index).nextDouble(rate) < hotWriteRate
                    ? hotWrites
                    : mixedWrites)
                .apply(index));
  }

  /** Adds a phase that takes the next {@code seconds * writeRate} writes from {@code pattern}. */
  private void addPhase(
      String name, double seconds, Rows queries, double writeRate, LongFunction<Mutation> pattern) {
    phases.add(
        new Phase(
            name,
            seconds,
            spec.queryRate(),
            queries,
            writeRate,
            takeWrites(seconds * writeRate, pattern),
            false));
  }

  private Writes takeWrites(double count, LongFunction<Mutation> pattern) {
    long firstIndex = writeCount;
    writeCount += (long) count;
    return new Writes((long) count, row -> pattern.apply(firstIndex + row));
  }

  /** Adds a phase that lasts as long as {@code writes} need. */
  private void addBatchPhase(String name, Rows queries, Writes writes) {
    Ranges.checkRange("write_rate", spec.writeRate(), 1, Ranges.MAX_RATE);
    double seconds = Math.max(Ranges.MIN_DURATION_SECONDS, writes.count() / spec.writeRate());
    phases.add(
        new Phase(name, seconds, spec.queryRate(), queries, spec.writeRate(), writes, false));
  }

  private Rows findRegion(int index) {
    return dataset.findRegion(HOT_DATA_FRACTION, stream.derive("regions").createGenerator(index));
  }

  /** Returns two hotspots whose regions lie apart, unless the data has no such pair. */
  private List<Hotspot> createHotspotPair() {
    Rows first = findRegion(0);
    Rows second = findRegion(1);
    for (int index = 2; index < MAX_REGION_COUNT && areOverlapping(first, second); index++) {
      second = findRegion(index);
    }
    return List.of(
        createHotspot(first, spec.hotQueryShare()), createHotspot(second, spec.hotQueryShare()));
  }

  /** The rows of a region are sorted by their distance from its center, which is the first row. */
  private static boolean areOverlapping(Rows first, Rows second) {
    return computeDistance(first, 0, second)
        <= computeDistance(first, first.count() - 1, first)
            + computeDistance(second, second.count() - 1, second);
  }

  private static double computeDistance(Rows rows, long row, Rows region) {
    return Math.sqrt(Distance.computeSquaredDistance(rows.readRow(row), region.readRow(0)));
  }

  /** Adds {@code offset} to the first component, which moves the rows to where no data lies. */
  private static Rows shiftRows(Rows rows, double offset) {
    return new Rows(
        rows.dimension(),
        rows.count(),
        row -> {
          float[] vector = rows.readRow(row).clone();
          vector[0] += (float) offset;
          return vector;
        });
  }

  private Hotspot createHotspot(Rows region, double share) {
    return new Hotspot(region, mixQueries(region, share));
  }

  private Rows mixQueries(Rows hotQueries, double share) {
    RandomStream choices = stream.derive("hot queries");
    return new Rows(
        base.dimension(),
        QUERY_ROW_COUNT,
        row -> {
          RandomGenerator random = choices.createGenerator(row);
          return random.nextDouble() < share
              ? hotQueries.readRow(random.nextLong(hotQueries.count()))
              : uniformQueries.readRow(row % uniformQueries.count());
        });
  }

  /** Returns queries on the first {@code fraction} of the data in drifting order. */
  private Rows createEarlyQueries(double fraction) {
    RandomStream choices = stream.derive("early queries");
    long rowCount = (long) Math.ceil(fraction * dataset.orderedQueries().count());
    return dataset
        .orderedQueries()
        .select(QUERY_ROW_COUNT, row -> choices.createGenerator(row).nextLong(rowCount));
  }
}
