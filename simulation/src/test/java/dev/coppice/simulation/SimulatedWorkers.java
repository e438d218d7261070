package dev.coppice.simulation;

import dev.coppice.protocol.runtime.Workers;
import dev.coppice.protocol.runtime.Workers.Lane;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Worker lanes as delayed events. Each lane is a FIFO queue, and the owner thread runs between the
 * submission of a task, its work and its completion.
 */
final class SimulatedWorkers implements Workers {
  private static final DurationRange SCAN_DURATION = new DurationRange(0.01, 2);
  private static final DurationRange LOG_DURATION = new DurationRange(0.01, 8);
  private static final DurationRange COPY_DURATION = new DurationRange(0.01, 30);
  private static final DurationRange BACKGROUND_DURATION = new DurationRange(0.01, 100);

  private final EventQueue events;
  private final SimulatedProcess process;
  private final long nanosPerVector;
  private final Map<Lane, Long> idleNanosByLane = new EnumMap<>(Lane.class);
  private long workClockNanos;

  SimulatedWorkers(Environment environment, SimulatedProcess process) {
    this.process = process;
    events = environment.events();
    nanosPerVector = environment.parameters().nanosPerVector();
  }

  /** Starts no further task of {@code lane} for {@code durationNanos}. */
  void stallLane(Lane lane, long durationNanos) {
    idleNanosByLane.merge(lane, events.getNowNanos() + durationNanos, Math::max);
  }

  @Override
  public <T> void submit(Lane lane, Supplier<T> work, Consumer<T> onDone) {
    DurationRange range =
        switch (lane) {
          case SCAN, LONG_SCAN -> SCAN_DURATION;
          case LOG, PREFETCH -> LOG_DURATION;
          case COPY, LONG_LOOKUP, PLANNING, CLASSIFICATION -> COPY_DURATION;
          case BACKGROUND, BACKUP -> BACKGROUND_DURATION;
        };
    long nowNanos = events.getNowNanos();
    long startNanos =
        Math.max(nowNanos, idleNanosByLane.getOrDefault(lane, 0L)) + events.drawNanos(range);
    long durationNanos = events.drawNanos(range);
    idleNanosByLane.put(lane, startNanos + durationNanos);
    events.schedule(
        startNanos - nowNanos,
        () -> {
          if (process.isAlive()) {
            process.runTask(
                () -> {
                  T result = work.get();
                  events.schedule(
                      durationNanos, () -> process.deliver(() -> onDone.accept(result)));
                });
          }
        });
  }

  @Override
  public int getParallelism(Lane lane) {
    return 1;
  }

  @Override
  public int getCoreCount() {
    return 1;
  }

  @Override
  public long getProcessCpuNanos() {
    return workClockNanos;
  }

  @Override
  public long readWorkClockNanos(long vectorCount) {
    workClockNanos += vectorCount * nanosPerVector;
    return workClockNanos;
  }
}
