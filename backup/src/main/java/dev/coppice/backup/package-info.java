/**
 * Creates, verifies, restores and prunes backups, in the process of the command; see
 * docs/protocols/backup.md.
 */
@NullMarked
package dev.coppice.backup;

import org.jspecify.annotations.NullMarked;
