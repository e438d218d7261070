package dev.coppice.client;

import dev.coppice.protocol.status.PlanApproval;
import org.jspecify.annotations.Nullable;

/**
 * What a repair may do.
 *
 * @param isDryRun it only reports its plan
 * @param trustsDisks no disk of a waiting group's present voters was restored from a copy
 * @param acceptsDataLoss it may use replicas that lack acknowledged writes, and nodes that a repair
 *     on an absent node may have evicted
 * @param approval the only plan that it may execute; null for any plan that the other options allow
 */
public record RecoveryOptions(
    boolean isDryRun,
    boolean trustsDisks,
    boolean acceptsDataLoss,
    @Nullable PlanApproval approval) {
  public RecoveryOptions(boolean isDryRun, boolean trustsDisks, boolean acceptsDataLoss) {
    this(isDryRun, trustsDisks, acceptsDataLoss, null);
  }
}
