package dev.coppice.client;

/**
 * What a repair may do.
 *
 * @param isDryRun it only reports its plan
 * @param trustsDisks no disk of a waiting group's present voters was restored from a copy
 * @param acceptsDataLoss it may use replicas that lack acknowledged writes, and nodes that a repair
 *     on an absent node may have evicted
 */
public record RecoveryOptions(boolean isDryRun, boolean trustsDisks, boolean acceptsDataLoss) {}
