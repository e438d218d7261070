/**
 * Requests and replies over a transport, and calls to a Raft group with replica choice, hedging and
 * retries. Clients and nodes share this code. All of it runs on the owner thread.
 */
@NullMarked
package dev.coppice.protocol.rpc;

import org.jspecify.annotations.NullMarked;
