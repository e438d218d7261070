package dev.coppice.simulation;

import dev.coppice.server.runtime.Workers;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Worker lanes as delayed events. Each lane is a FIFO queue, and the owner thread runs between the
 * submission of a task, its work and its completion.
 */
final class SimulatedWorkers implements Workers {
  private static final long NANOS_PER_VECTOR = 1000;

  private final EventQueue events;
  private final SimulatedProcess process;
  private final Map<Lane, Long> idleNanosByLane = new EnumMap<>(Lane.class);
  private long workClockNanos;

  SimulatedWorkers(EventQueue events, SimulatedProcess process) {
    this.events = events;
    this.process = process;
  }

  @Override
  public <T> void submit(Lane lane, Supplier<T> work, Consumer<T> onDone) {
    double maxMillis =
        switch (lane) {
          case SCAN -> 2;
          case LOG -> 8;
          case COPY -> 30;
          case BACKGROUND -> 100;
        };
    long nowNanos = events.getNowNanos();
    long startNanos =
        Math.max(nowNanos, idleNanosByLane.getOrDefault(lane, 0L))
            + events.drawDuration(0.01, maxMillis);
    long durationNanos = events.drawDuration(0.01, maxMillis);
    idleNanosByLane.put(lane, startNanos + durationNanos);
    events.schedule(
        startNanos - nowNanos,
        () -> {
          if (process.isAlive()) {
            T result = work.get();
            events.schedule(durationNanos, () -> process.execute(() -> onDone.accept(result)));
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
    workClockNanos += vectorCount * NANOS_PER_VECTOR;
    return workClockNanos;
  }
}
