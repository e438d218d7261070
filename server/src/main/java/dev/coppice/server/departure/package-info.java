/** Lets a query find the points that move between leaves while it reads them. */
@NullMarked
package dev.coppice.server.departure;

import org.jspecify.annotations.NullMarked;
