/** What operators see of a cluster. */
@NullMarked
package dev.coppice.protocol.status;

import org.jspecify.annotations.NullMarked;
