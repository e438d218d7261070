/** The {@code coppice} command, and the subcommands that run and operate nodes. */
@NullMarked
package dev.coppice.cli;

import org.jspecify.annotations.NullMarked;
