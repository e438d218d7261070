/** Output that all commands share: JSON, tables, and files that are replaced atomically. */
@NullMarked
package dev.coppice.formats;

import org.jspecify.annotations.NullMarked;
