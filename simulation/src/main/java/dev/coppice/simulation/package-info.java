/**
 * Whole-system simulation on a seeded scheduler.
 *
 * <p>The simulator is test code. This file is a main source because javac warns about a classpath
 * that names a missing directory of main classes.
 */
@NullMarked
package dev.coppice.simulation;

import org.jspecify.annotations.NullMarked;
