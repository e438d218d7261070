package dev.coppice.cli.cluster;

import dev.coppice.protocol.cluster.ClusterSettings;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that {@code node} takes, and that {@code cluster start} passes to every node. */
public final class SharedNodeOptions {
  @Option(
      names = "--credentials",
      paramLabel = "DIR",
      description = "The output of 'coppice credentials'. Turns on TLS and tokens.")
  private @Nullable Path credentialsDirectory;

  @Mixin private final SettingsOptions settings = new SettingsOptions();

  /** Also selects small storage sizes and short planner timers; see journal/balancer.md. */
  @Option(
      names = "--churn",
      hidden = true,
      description = "Split, merge and move cells continuously, for fault tests.")
  private boolean isChurnEnabled;

  public @Nullable Path getCredentialsDirectory() {
    return credentialsDirectory;
  }

  public boolean isChurnEnabled() {
    return isChurnEnabled;
  }

  /** Returns {@code defaults} with the settings that the command line gives. */
  public ClusterSettings applySettings(ClusterSettings defaults) {
    return settings.applyTo(defaults);
  }
}
