/** The replicated state of a cell: its leaves, its points and its part in a handoff. */
@NullMarked
package dev.coppice.server.cell;

import org.jspecify.annotations.NullMarked;
