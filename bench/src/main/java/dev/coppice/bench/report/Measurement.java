package dev.coppice.bench.report;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import dev.coppice.client.SearchResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.HdrHistogram.Histogram;

/**
 * The latencies and counts of one period of load. Measurements of several threads or machines add
 * up exactly. Recording is thread-safe; read only after it has ended.
 */
@JsonAutoDetect(fieldVisibility = Visibility.ANY, getterVisibility = Visibility.NONE)
public final class Measurement {
  private static final int SIGNIFICANT_DIGITS = 2;

  /** The requests that were scheduled in one second. */
  @JsonAutoDetect(fieldVisibility = Visibility.ANY)
  static final class Window {
    Histogram latencyMicros = createHistogram();
    Histogram answerLatencyMicros = createHistogram();
    long errorCount;
    long maxWriteLatencyNanos;

    void recordWrite(long latencyNanos) {
      maxWriteLatencyNanos = Math.max(maxWriteLatencyNanos, latencyNanos);
    }
  }

  List<Window> windows = new ArrayList<>();
  Histogram writeLatencyMicros = createHistogram();
  Histogram cellsVisited = new Histogram(3);
  Histogram nodesVisited = new Histogram(3);
  Map<String, Long> errorCounts = new TreeMap<>();
  long completedCount;
  long vectorsScanned;
  long writeErrorCount;

  /**
   * Records an exact answer.
   *
   * @param isWithinPeriod whether it arrived before the period ended, and so counts as throughput
   */
  public synchronized void recordAnswer(
      int second, long latencyNanos, boolean isWithinPeriod, SearchResult.Stats stats) {
    getWindow(second).latencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(latencyNanos));
    getWindow(second).answerLatencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(latencyNanos));
    cellsVisited.recordValue(stats.cellsVisited());
    nodesVisited.recordValue(stats.nodesVisited());
    vectorsScanned += stats.vectorsScanned();
    completedCount += isWithinPeriod ? 1 : 0;
  }

  public synchronized void recordQueryError(int second, long latencyNanos, String code) {
    Window window = getWindow(second);
    window.latencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(latencyNanos));
    window.errorCount++;
    errorCounts.merge("query:" + code, 1L, Long::sum);
  }

  public synchronized void recordWrite(int second, long latencyNanos) {
    getWindow(second).recordWrite(latencyNanos);
    writeLatencyMicros.recordValue(TimeUnit.NANOSECONDS.toMicros(latencyNanos));
  }

  public synchronized void recordWriteError(int second, long latencyNanos, String code) {
    recordWrite(second, latencyNanos);
    writeErrorCount++;
    errorCounts.merge("write:" + code, 1L, Long::sum);
  }

  /** Returns the sum of measurements of the same period. */
  public static Measurement mergeAll(List<Measurement> parts) {
    var sum = new Measurement();
    for (Measurement part : parts) {
      for (int second = 0; second < part.windows.size(); second++) {
        sum.getWindow(second).latencyMicros.add(part.windows.get(second).latencyMicros);
        sum.getWindow(second).answerLatencyMicros.add(part.windows.get(second).answerLatencyMicros);
        sum.getWindow(second).errorCount += part.windows.get(second).errorCount;
        sum.getWindow(second).recordWrite(part.windows.get(second).maxWriteLatencyNanos);
      }
      sum.writeLatencyMicros.add(part.writeLatencyMicros);
      sum.cellsVisited.add(part.cellsVisited);
      sum.nodesVisited.add(part.nodesVisited);
      part.errorCounts.forEach((code, count) -> sum.errorCounts.merge(code, count, Long::sum));
      sum.completedCount += part.completedCount;
      sum.vectorsScanned += part.vectorsScanned;
      sum.writeErrorCount += part.writeErrorCount;
    }
    return sum;
  }

  /** Returns the number of failed queries and writes. */
  public long getErrorCount() {
    return errorCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns a percentile (0 to 100) of the latency of all queries. */
  public double getLatencyMillis(double percentile) {
    return getPercentileMillis(sumWindows(window -> window.latencyMicros), percentile);
  }

  double getAnsweredP99Millis() {
    return getPercentileMillis(sumWindows(window -> window.answerLatencyMicros), 99);
  }

  private Histogram sumWindows(Function<Window, Histogram> getHistogram) {
    Histogram sum = createHistogram();
    windows.stream().map(getHistogram).forEach(sum::add);
    return sum;
  }

  /** Returns the p99 of the answered queries alone, for each second. */
  List<Double> getAnsweredP99MillisBySecond() {
    return windows.stream()
        .map(window -> getPercentileMillis(window.answerLatencyMicros, 99))
        .toList();
  }

  static double getPercentileMillis(Histogram micros, double percentile) {
    return micros.getValueAtPercentile(percentile) / 1000.0;
  }

  private Window getWindow(int second) {
    while (windows.size() <= second) {
      windows.add(new Window());
    }
    return windows.get(second);
  }

  private static Histogram createHistogram() {
    return new Histogram(SIGNIFICANT_DIGITS);
  }
}
