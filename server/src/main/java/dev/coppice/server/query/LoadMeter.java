package dev.coppice.server.query;

/** The cost of a scan outside the kernel. */
public final class LoadMeter {
  /** The CPU time of a scan's messages and coordination. */
  public static final double OVERHEAD_NANOS = 10_000;

  private LoadMeter() {}
}
