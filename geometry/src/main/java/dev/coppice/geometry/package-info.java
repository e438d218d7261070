/** The distance function and the routing tree. */
@NullMarked
package dev.coppice.geometry;

import org.jspecify.annotations.NullMarked;
