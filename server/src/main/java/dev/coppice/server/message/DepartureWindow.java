package dev.coppice.server.message;

import org.jspecify.annotations.Nullable;

/**
 * The cursors that a coordinator had before a query started. Either one lets a node find a value of
 * its counter that precedes the query.
 *
 * @param nodeCursor a cursor of the node that gets the scan
 * @param directoryCursor a cursor of the directory's leader
 */
public record DepartureWindow(
    @Nullable DepartureCursor nodeCursor, @Nullable DepartureCursor directoryCursor) {}
