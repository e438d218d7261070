/** The cluster map: membership, placements and the routing tree, as versioned hints. */
@NullMarked
package dev.coppice.protocol.cluster;

import org.jspecify.annotations.NullMarked;
