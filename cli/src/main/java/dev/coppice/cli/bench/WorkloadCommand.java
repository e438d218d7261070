package dev.coppice.cli.bench;

import dev.coppice.bench.workload.Workload;
import dev.coppice.bench.workload.WorkloadWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "workload",
    description = "Write a workload directory for the bench command.",
    footer = {
      "  coppice workload drives drives-1m --count 1000000 --seed 7",
      "  coppice workload hotspot hotspot-1m --family blobs --query-rate 20000",
      "  coppice workload steady photos --base base.npy --queries queries.npy"
    })
public final class WorkloadCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Parameters(index = "0", paramLabel = "NAME", description = WorkloadOptions.NAMES)
  private String name;

  @Parameters(
      index = "1",
      paramLabel = "OUTPUT_DIRECTORY",
      description = "The directory to create or update.")
  private Path outputDirectory;

  @Mixin private final WorkloadOptions options = new WorkloadOptions();

  @Override
  public Integer call() throws IOException {
    Workload workload = options.toSpec(name).openWorkload();
    WorkloadWriter.writeWorkload(workload, outputDirectory);
    spec.commandLine()
        .getOut()
        .printf(
            "Wrote %,d points and %d phases to %s%n",
            workload.base().getCount(), workload.phases().size(), outputDirectory);
    return 0;
  }
}
