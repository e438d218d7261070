/** The options and helpers that commands of several packages use. */
@NullMarked
package dev.coppice.cli.common;

import org.jspecify.annotations.NullMarked;
