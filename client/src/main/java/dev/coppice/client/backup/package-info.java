/** The requests that a backup and a restore send to the cluster. */
@NullMarked
package dev.coppice.client.backup;

import org.jspecify.annotations.NullMarked;
