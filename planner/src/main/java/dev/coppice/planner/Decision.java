package dev.coppice.planner;

import dev.coppice.planner.message.Operation;
import dev.coppice.protocol.status.ClusterStatus.EventKind;
import org.jspecify.annotations.Nullable;

/**
 * An operation to send. Delivery need not be reliable.
 *
 * @param targetNodeId the group's leader, or a live voter if no leader is known
 * @param kind the kind of event to log, or null if the decision repeats an earlier one
 * @param reason a short sentence with the figures that led to the decision
 */
public record Decision(
    Operation operation, long targetNodeId, @Nullable EventKind kind, String reason) {}
