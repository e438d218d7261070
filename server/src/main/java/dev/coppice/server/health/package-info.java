/**
 * The health model. Each node's {@link dev.coppice.server.health.HealthMonitor} adds its figures to
 * the load report. The directory leader's {@link dev.coppice.server.health.DirectoryStatus}
 * evaluates them and returns the result in each reply. Without the directory, a {@link
 * dev.coppice.server.health.StatusSurvey} asks the nodes.
 */
@NullMarked
package dev.coppice.server.health;

import org.jspecify.annotations.NullMarked;
