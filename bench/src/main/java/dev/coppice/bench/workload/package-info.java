/**
 * Workloads: a base of points and phases of queries and writes, read from a directory or generated
 * from a seed.
 */
@NullMarked
package dev.coppice.bench.workload;

import org.jspecify.annotations.NullMarked;
