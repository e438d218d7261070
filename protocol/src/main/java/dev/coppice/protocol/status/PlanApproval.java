package dev.coppice.protocol.status;

import java.util.List;

/**
 * The operator's consent to the plan of a dry run. A repair with another plan changes nothing.
 *
 * @param planDigest the dry run's {@link RecoveryReport#planDigest}
 * @param evictedNodes the addresses of all nodes that the plan evicts, which the operator has
 *     stopped
 */
public record PlanApproval(String planDigest, List<String> evictedNodes) {}
