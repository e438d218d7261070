package dev.coppice.repair;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.protocol.cluster.Fact.NodeRecord;
import dev.coppice.protocol.status.RecoveryReport.Action;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;

/** Identifies what a plan changes and risks, so that an operator can approve it. */
final class PlanDigest {
  private PlanDigest() {}

  /** Returns an empty string if the plan only waits. */
  static String compute(Survey plan) {
    List<?> actions =
        plan.getGroups().stream()
            .filter(
                group ->
                    group.action() != Action.WAIT
                        || group.isWaiting()
                        || LongArrayList.wrap(plan.getLostGroupIds()).contains(group.groupId()))
            .map(
                group ->
                    List.of(
                        group.groupId(),
                        group.action(),
                        plan.isDataAtRisk()
                            && plan.getCompleteGroupIds().contains(group.groupId())))
            .toList();
    if (actions.isEmpty() && !plan.evictsNodes()) {
      return "";
    }
    List<?> parts =
        List.of(
            actions,
            plan.getAbsentNodes().stream().map(NodeRecord::nodeId).sorted().toList(),
            plan.getRecovery().getRunId(),
            plan.getDataRisks(),
            plan.getDifferences(),
            plan.mayBeEvicted());
    return HexFormat.of()
        .toHexDigits(
            UUID.nameUUIDFromBytes(parts.toString().getBytes(UTF_8)).getMostSignificantBits());
  }
}
