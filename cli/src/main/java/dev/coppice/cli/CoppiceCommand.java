package dev.coppice.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.cli.backup.BackupCommand;
import dev.coppice.cli.bench.BenchCommand;
import dev.coppice.cli.bench.BenchMergeCommand;
import dev.coppice.cli.bench.WorkloadCommand;
import dev.coppice.cli.catalog.AliasCommand;
import dev.coppice.cli.catalog.CollectionCommand;
import dev.coppice.cli.chaos.ChaosCommand;
import dev.coppice.cli.cluster.ClusterCommand;
import dev.coppice.cli.common.Arguments;
import dev.coppice.cli.common.StandardOutput;
import dev.coppice.cli.demo.DemoCommand;
import dev.coppice.cli.points.CountCommand;
import dev.coppice.cli.points.DeleteCommand;
import dev.coppice.cli.points.EstimateCommand;
import dev.coppice.cli.points.ExportCommand;
import dev.coppice.cli.points.GetCommand;
import dev.coppice.cli.points.ImportCommand;
import dev.coppice.cli.points.QueryCommand;
import dev.coppice.cli.points.ScrollCommand;
import dev.coppice.cli.points.UpdatePayloadCommand;
import java.io.PrintWriter;
import java.security.Security;
import java.util.Locale;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ScopeType;

/** The {@code coppice} command, which only dispatches to its subcommands. */
@Command(
    name = "coppice",
    description = "An exact nearest-neighbor service that rebalances while it serves.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = CoppiceCommand.VersionProvider.class,
    sortOptions = false,
    sortSynopsis = false,
    usageHelpWidth = 100,
    footerHeading = "%nExamples:%n",
    footer = {
      "  coppice demo",
      "  coppice cluster start --data-dir data --dimension 64",
      "  coppice import vectors.npy",
      "  coppice query --id 0 -k 10"
    },
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      NodeCommand.class,
      InitCommand.class,
      CollectionCommand.class,
      AliasCommand.class,
      ImportCommand.class,
      ExportCommand.class,
      BackupCommand.class,
      QueryCommand.class,
      GetCommand.class,
      CountCommand.class,
      ScrollCommand.class,
      UpdatePayloadCommand.class,
      DeleteCommand.class,
      StatusCommand.class,
      DrainCommand.class,
      RecoverCommand.class,
      PurgeCommand.class,
      CredentialsCommand.class,
      EstimateCommand.class,
      WorkloadCommand.class,
      BenchCommand.class,
      BenchMergeCommand.class,
      ChaosCommand.class,
      HelpCommand.class
    })
public final class CoppiceCommand {
  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "coppice " + CoppiceCommand.class.getPackage().getImplementationVersion()
      };
    }
  }

  private CoppiceCommand() {}

  public static void main(String[] arguments) {
    // By default the JVM would keep connecting to a name's former IP address for 30 s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // Numbers in the output must not get a locale's digits or separators.
    Locale.setDefault(Locale.ROOT);
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    var errorHandler = new ErrorHandler();
    return new CommandLine(new CoppiceCommand())
        // Unlike picocli's default writer, this one reports the errors of System.out. JSON is UTF-8
        // in any locale.
        .setOut(new PrintWriter(System.out, true, UTF_8))
        .setExecutionStrategy(
            parseResult -> {
              Arguments.checkDecoded(parseResult);
              return StandardOutput.executeCommand(parseResult);
            })
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setParameterExceptionHandler(errorHandler)
        .setExecutionExceptionHandler(errorHandler);
  }
}
