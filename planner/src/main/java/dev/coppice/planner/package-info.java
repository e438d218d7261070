/** The planner: decides every split, merge, move and cache set from the nodes' reports. */
@NullMarked
package dev.coppice.planner;

import org.jspecify.annotations.NullMarked;
