/** The targets of backups: a shared directory or an S3 bucket. */
@NullMarked
package dev.coppice.backup.store;

import org.jspecify.annotations.NullMarked;
