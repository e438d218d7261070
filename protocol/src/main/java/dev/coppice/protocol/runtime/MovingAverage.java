package dev.coppice.protocol.runtime;

/** An exponentially weighted moving average. A weight is a number of samples or a duration. */
public final class MovingAverage {
  /** The limit of {@link #addLimitedSample}, relative to the mean. */
  private static final double MAX_SAMPLE_RATIO = 8;

  private final double windowWeight;
  private double mean;

  /** Creates an average that follows about the latest samples with {@code windowWeight} in all. */
  public MovingAverage(double initialMean, double windowWeight) {
    this.windowWeight = windowWeight;
    mean = initialMean;
  }

  public void addSample(double value, double weight) {
    mean += (value - mean) * weight / (weight + windowWeight);
  }

  /** Adds a measured duration, which compilation or a pause of the process may have inflated. */
  public void addLimitedSample(double value, double weight) {
    addSample(Math.min(value, MAX_SAMPLE_RATIO * Math.max(mean, 1)), weight);
  }

  public double getMean() {
    return mean;
  }
}
