/** Assembles a node from the server, the planner, the repair service and the HTTP gateway. */
@NullMarked
package dev.coppice.node;

import org.jspecify.annotations.NullMarked;
