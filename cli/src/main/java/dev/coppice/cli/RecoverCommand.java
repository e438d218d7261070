package dev.coppice.cli;

import static dev.coppice.formats.Counts.formatCount;
import static java.util.Objects.requireNonNull;

import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.RecoveryOptions;
import dev.coppice.formats.Json;
import dev.coppice.formats.Table;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.status.PlanApproval;
import dev.coppice.protocol.status.RecoveryReport;
import dev.coppice.protocol.status.RecoveryReport.Action;
import dev.coppice.protocol.status.RecoveryReport.DataRisk;
import dev.coppice.protocol.status.RecoveryReport.State;
import dev.coppice.protocol.status.RecoveryReport.UnavailableGroup;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "recover",
    description = {
      "Make groups without a majority available again, while the others serve.",
      "Prints the plan, and the options that carry it out. If it is interrupted, start again."
    },
    footer = {
      "  coppice recover --seeds db1:7400",
      "  coppice recover --seeds db1:7400 --yes --plan DIGEST --evict db2:7400,db3:7400"
    })
final class RecoverCommand implements Callable<Integer> {
  @Spec private @Nullable CommandSpec spec;

  @Option(names = "--yes", description = "Carry out the plan that --plan names.")
  private boolean isConfirmed;

  @Option(
      names = "--plan",
      paramLabel = "DIGEST",
      description = "The digest that the dry run has printed. Any other plan changes nothing.")
  private String planDigest = "";

  @Option(
      names = "--evict",
      paramLabel = "HOST:PORT",
      split = ",",
      description = "Every node that the plan evicts. Each must be stopped, not only cut off.")
  private List<String> evictedNodes = List.of();

  @Option(
      names = "--trust-disks",
      description =
          "Release waiting cells that cannot be rebuilt. They lose the writes that a restored disk"
              + " lacks.")
  private boolean trustsDisks;

  @Option(
      names = "--accept-data-loss",
      description = "Go on although the plan reports data at risk.")
  private boolean acceptsDataLoss;

  @Mixin private final ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--json", description = "Print the final report as JSON.")
  private boolean isJson;

  private String printedPlan = "";
  private int printedStepCount;

  @Override
  public Integer call() {
    RecoveryReport report;
    try (CoppiceClient client = connection.connect()) {
      report =
          client.recover(
              new RecoveryOptions(
                  !isConfirmed,
                  trustsDisks,
                  acceptsDataLoss,
                  isConfirmed ? new PlanApproval(planDigest, evictedNodes) : null),
              isJson ? _ -> {} : this::printProgress);
    }
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    if (isJson) {
      out.println(Json.MAPPER.writeValueAsString(report));
    }
    if (report.state() == State.FAILED) {
      String advice =
          report.steps().isEmpty()
              ? ""
              : ". To finish, run the command again without --yes, and carry out its plan";
      throw new CoppiceException(ErrorCode.UNAVAILABLE, report.error() + advice);
    }
    if (!isJson) {
      out.println(createSummary(report));
    }
    return ExitCode.OK;
  }

  private String createSummary(RecoveryReport report) {
    if (report.planDigest().isEmpty() && report.groups().isEmpty()) {
      return "Every group is available.";
    }
    if (report.planDigest().isEmpty()
        && report.groups().stream()
            .anyMatch(group -> group.action() != Action.WAIT || group.isWaiting())) {
      return "Nothing was changed. The coordinating node runs an earlier release, whose plan omits"
          + " risks. Restart every present node with this release, and run the command"
          + " again.";
    }
    return isConfirmed
        ? "Recovered %s.".formatted(formatCount(report.groups().size(), "group"))
        : "Nothing was changed. To carry out this plan, add --yes%s%s%s%s."
            .formatted(
                report.planDigest().isEmpty() ? "" : " --plan " + report.planDigest(),
                report.evictedNodes().isEmpty()
                    ? ""
                    : " --evict " + String.join(",", report.evictedNodes()),
                hasAction(report, Action.TRUST_DISKS) ? " --trust-disks" : "",
                report.isDataAtRisk() || report.mayBeEvicted() ? " --accept-data-loss" : "");
  }

  void printProgress(RecoveryReport report) {
    PrintWriter out = requireNonNull(spec).commandLine().getOut();
    var plan = new StringWriter();
    printPlan(report, new PrintWriter(plan));
    boolean hasPlan = !report.groups().isEmpty() || !report.planDigest().isEmpty();
    if (hasPlan && !plan.toString().equals(printedPlan)) {
      if (!printedPlan.isEmpty()) {
        out.println("The plan has changed:");
      }
      printedPlan = plan.toString();
      out.print(printedPlan);
      out.flush();
    }
    report.steps().stream().skip(printedStepCount).forEach(step -> out.println(step + "."));
    printedStepCount = report.steps().size();
  }

  private static void printPlan(RecoveryReport report, PrintWriter out) {
    var table = new Table("GROUP", "STATE", "PLAN");
    for (UnavailableGroup group : report.groups()) {
      table.addRow(Ids.formatGroup(group.groupId()), group.reason(), describeAction(group));
    }
    out.print(table);
    if (!report.evictedNodes().isEmpty()) {
      out.printf(
          "This plan evicts the absent nodes: %s.%nThey must be stopped, not only cut off. One that"
              + " returns sets its data aside and rejoins empty.%n",
          String.join(", ", report.absentNodes()));
    }
    if (hasAction(report, Action.TRUST_DISKS)) {
      out.println(
          "Releasing a cell can lose writes if a present voter's disk was restored from a copy.");
    }
    if (report.mayBeEvicted()) {
      out.println(
          """
          DATA AT RISK if `coppice recover` has run on an absent node, which the present nodes
          cannot rule out. If it has, start that node instead: these groups would serve old points,
          and their new writes would be set aside when that node returns.\
          """);
    }
    if (isRebuilt(report, Ids::isShard)) {
      out.println(
          "For 30 minutes, a rebuilt ID shard fails Java writes with a WriteIdentity, and HTTP"
              + " writes whose client_id does not start with 'dated-'.");
    }
    report.dataRisks().forEach(risk -> out.println(describeRisk(risk)));
  }

  private static String describeRisk(DataRisk risk) {
    return switch (risk) {
      case CELL_AND_SHARD ->
          """
          DATA AT RISK: each point that belongs both to a lost cell and to a lost ID shard gets its
          newest version in the remaining replicas of these groups. Writes and deletes that none had
          received are undone; where neither group has a replica, the points are lost.\
          """;
      case DIFFERING_SHARD ->
          "DATA AT RISK: where a halted ID shard differs from the cells, the cells' points stay.";
      case CATALOG ->
          """
          DATA AT RISK: changes of collections, aliases and fields that no present node has received
          are undone. A collection that none knows is lost with its points.\
          """;
      case IMPORT ->
          """
          DATA AT RISK: a committed import keeps only those rows of a lost ID shard that the cells
          have copied. Run the import again afterwards.\
          """;
    };
  }

  private static String describeAction(UnavailableGroup group) {
    if (group.action() == Action.TRUST_DISKS) {
      return "release it";
    }
    if (group.action() == Action.WAIT) {
      return group.isWaiting() ? "resume it" : "wait for it; check its disks, links and load";
    }
    if (Ids.isCell(group.groupId())) {
      return "rebuild it from the ID shards";
    }
    return Ids.isShard(group.groupId())
        ? "rebuild it from the cells"
        : "rebuild it from the nodes' maps";
  }

  private static boolean isRebuilt(RecoveryReport report, LongPredicate isOfKind) {
    return report.groups().stream()
        .anyMatch(group -> group.action() == Action.REBUILD && isOfKind.test(group.groupId()));
  }

  private static boolean hasAction(RecoveryReport report, Action action) {
    return report.groups().stream().anyMatch(group -> group.action() == action);
  }
}
