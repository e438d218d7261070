package dev.coppice.server.loop;

import dev.coppice.protocol.runtime.Loop;
import dev.coppice.protocol.runtime.Transport;
import dev.coppice.protocol.runtime.Workers;

/**
 * What one query loop runs on.
 *
 * @param transport has a share of the node's inbound connections, and outbound ones of its own
 * @param workers runs scans on {@code loop} itself, as on a node with one core
 */
public record QueryThread(Loop loop, Transport transport, Workers workers) {}
