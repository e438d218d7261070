/** Whole-system simulation on a seeded scheduler. */
@NullMarked
package dev.coppice.simulation;

import org.jspecify.annotations.NullMarked;
