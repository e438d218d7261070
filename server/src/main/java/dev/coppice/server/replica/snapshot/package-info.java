/** Copies a replica's checkpoint and segment files to another node. */
@NullMarked
package dev.coppice.server.replica.snapshot;

import org.jspecify.annotations.NullMarked;
