/** The commands that store and read points: import, export and query. */
@NullMarked
package dev.coppice.cli.points;

import org.jspecify.annotations.NullMarked;
