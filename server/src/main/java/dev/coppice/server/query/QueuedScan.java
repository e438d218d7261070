package dev.coppice.server.query;

import dev.coppice.protocol.message.Message;
import dev.coppice.server.message.NodeMessage.ScanRequest;
import java.util.function.Consumer;

/**
 * A scan that waits for its pass.
 *
 * @param queuedNanos when it passed the read barrier
 */
record QueuedScan(
    ScanRequest message,
    Consumer<Message> onReply,
    long arrivalNanos,
    long queuedNanos,
    double estimatedNanos) {}
