package dev.coppice.geometry.partition;

/** A handoff to the existing cell {@code recipientLabel} that lets queries visit fewer cells. */
public record RepairPlan(SplitPlan plan, long recipientLabel) {}
