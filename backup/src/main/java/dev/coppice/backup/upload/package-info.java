/** The part of a backup that runs on the nodes. */
@NullMarked
package dev.coppice.backup.upload;

import org.jspecify.annotations.NullMarked;
