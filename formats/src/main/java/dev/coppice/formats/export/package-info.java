/** The file names, checksums and manifest of an export, which its readers and writers share. */
@NullMarked
package dev.coppice.formats.export;

import org.jspecify.annotations.NullMarked;
