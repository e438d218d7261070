/**
 * The searchable form of the routing tree. {@link dev.coppice.geometry.routing.RoutingTree} finds
 * the leaf of a vector, and the leaves that a query ball can intersect.
 */
@NullMarked
package dev.coppice.geometry.routing;

import org.jspecify.annotations.NullMarked;
