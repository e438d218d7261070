/**
 * Bounds the messages that the leader of a hot cell gets from the leaders of the ID shards.
 *
 * <p>The cell's leader names its relays ({@code RelayChooser}). A shard's leader then calls one of
 * them ({@code CellCaller}), which forwards the calls of each tick together ({@code WriteRelay}).
 * The cell's leader handles each write of a batch like a direct one ({@code BatchDispatcher}).
 * Relays keep no state that matters: probes and cell writes are safe to repeat, delay and reorder.
 */
@NullMarked
package dev.coppice.server.write.relay;

import org.jspecify.annotations.NullMarked;
