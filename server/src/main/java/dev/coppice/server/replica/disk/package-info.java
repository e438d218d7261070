/** Detects full and stalled disks, on this node and among the voters of its groups. */
@NullMarked
package dev.coppice.server.replica.disk;

import org.jspecify.annotations.NullMarked;
