/** The commands that write workloads, replay them and merge their records. */
@NullMarked
package dev.coppice.cli.bench;

import org.jspecify.annotations.NullMarked;
