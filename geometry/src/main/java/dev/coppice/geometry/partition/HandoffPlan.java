package dev.coppice.geometry.partition;

/** A handoff to the existing cell {@code recipientLabel}. */
public record HandoffPlan(SplitPlan plan, long recipientLabel) {}
