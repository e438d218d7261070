/** The objects of a backup, and their readers and writers; see docs/formats.md. */
@NullMarked
package dev.coppice.backup.format;

import org.jspecify.annotations.NullMarked;
