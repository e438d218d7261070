package dev.coppice.bench.workload;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.io.IOException;
import java.nio.file.Path;

/** Identifies a workload, so that another process can open the same one. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "type")
@JsonSubTypes({
  @JsonSubTypes.Type(value = WorkloadSource.Directory.class, name = "directory"),
  @JsonSubTypes.Type(value = WorkloadSpec.class, name = "generated"),
  @JsonSubTypes.Type(value = RateSteps.class, name = "rate_steps")
})
public sealed interface WorkloadSource permits WorkloadSource.Directory, WorkloadSpec, RateSteps {
  Workload openWorkload() throws IOException;

  /** A workload directory. */
  record Directory(String path) implements WorkloadSource {
    @Override
    public Workload openWorkload() throws IOException {
      return WorkloadReader.readWorkload(Path.of(path));
    }
  }
}
