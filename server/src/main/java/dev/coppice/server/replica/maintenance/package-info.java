/** Background work on replicas: segment builds, log truncation, scrubbing and purges. */
@NullMarked
package dev.coppice.server.replica.maintenance;

import org.jspecify.annotations.NullMarked;
