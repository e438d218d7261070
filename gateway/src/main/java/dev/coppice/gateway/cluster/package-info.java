/** How the gateway reaches its node and the cluster: searches, writes and write tokens. */
@NullMarked
package dev.coppice.gateway.cluster;

import org.jspecify.annotations.NullMarked;
