/**
 * The directory: the group that publishes the cluster map and hosts the planner. It is off the data
 * path.
 */
@NullMarked
package dev.coppice.server.directory;

import org.jspecify.annotations.NullMarked;
