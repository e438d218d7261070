/** Predicts the cost of queries at a given size from a sample, without a cluster. */
@NullMarked
package dev.coppice.cli.estimate;

import org.jspecify.annotations.NullMarked;
