/** Workloads, load generation and answer checking. */
@NullMarked
package dev.coppice.bench;

import org.jspecify.annotations.NullMarked;
