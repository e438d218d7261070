/** The distance function and the nodes of the routing tree, as they are stored and sent. */
@NullMarked
package dev.coppice.geometry;

import org.jspecify.annotations.NullMarked;
