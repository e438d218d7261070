/** A Raft core without threads or I/O. */
@NullMarked
package dev.coppice.raft;

import org.jspecify.annotations.NullMarked;
