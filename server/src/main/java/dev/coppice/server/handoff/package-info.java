/**
 * What the leader of a cell does: it proposes writes, and plans and drives splits, merges and
 * rebuilds.
 */
@NullMarked
package dev.coppice.server.handoff;

import org.jspecify.annotations.NullMarked;
