/** The subcommands of {@code coppice backup}. */
@NullMarked
package dev.coppice.cli.backup;

import org.jspecify.annotations.NullMarked;
