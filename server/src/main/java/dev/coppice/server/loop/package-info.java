/**
 * The query loops of a node with several cores, and the exchange of messages between them and the
 * owner thread. The entry point is {@link dev.coppice.server.loop.QueryLoops}.
 */
@NullMarked
package dev.coppice.server.loop;

import org.jspecify.annotations.NullMarked;
