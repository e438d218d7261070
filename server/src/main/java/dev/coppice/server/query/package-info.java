/**
 * Query coordination: finds the cells that a query needs, has them scanned, and merges the results.
 * {@link dev.coppice.server.query.QueryCoordinator} is the entry point.
 */
@NullMarked
package dev.coppice.server.query;

import org.jspecify.annotations.NullMarked;
