package dev.coppice.cli.chaos;

import dev.coppice.bench.history.HistoryWriter;
import dev.coppice.cli.common.CollectionConnectionOptions;
import dev.coppice.client.ClientOptions;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "record",
    description = {
      "Send load to an existing cluster and record a history, while you inject faults.",
      "The cluster must have no points other than those of such recordings. Several recorders may"
          + " run at once, with the same --points. End the faults before --duration has passed:"
          + " the recorder then reads all points."
    },
    footer = "  coppice chaos record a.jsonl --seeds db1:7400 --duration 600")
final class ChaosRecordCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "The history file to create.")
  private Path historyPath;

  @Option(
      names = "--payloads",
      description =
          "Also write, update and check payloads. Pass it to all recorders of a cluster, or to"
              + " none.")
  private boolean hasPayloads;

  @Option(
      names = "--until-eof",
      description = "Continue after --duration, until standard input has ended.")
  private boolean waitsForEndOfInput;

  @Mixin private final ChaosLoadOptions loadOptions = new ChaosLoadOptions();

  @Mixin private final CollectionConnectionOptions connection = new CollectionConnectionOptions();

  @Override
  public Integer call() throws IOException {
    RecordedLoad.Options options = loadOptions.toLoadOptions(hasPayloads);
    Duration duration = loadOptions.getDuration();
    ClientOptions clientOptions = connection.toClientOptions();
    var inputTask =
        new FutureTask<>(
            () -> waitsForEndOfInput ? System.in.transferTo(OutputStream.nullOutputStream()) : 0);
    Thread.ofPlatform().daemon().start(inputTask);
    try (var history = new HistoryWriter(historyPath);
        var load = new RecordedLoad(clientOptions, options, history)) {
      load.insertPoints();
      long deadlineNanos = history.getNowNanos() + duration.toNanos();
      load.sendRequestsUntil(() -> history.getNowNanos() >= deadlineNanos && inputTask.isDone());
      load.readFinalState();
      history.finishFile();
    }
    return ExitCode.OK;
  }
}
