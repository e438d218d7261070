/** The planner's input from the nodes, and the operations that it orders. */
@NullMarked
package dev.coppice.planner.message;

import org.jspecify.annotations.NullMarked;
