/**
 * The replicated state of a cell: its leaves, its points and its part in a handoff. {@link
 * dev.coppice.server.cell.CellLeader} proposes the writes.
 */
@NullMarked
package dev.coppice.server.cell;

import org.jspecify.annotations.NullMarked;
