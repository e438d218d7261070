package dev.coppice.server.loop;

import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.confirmation.ReadBarriers;
import dev.coppice.server.query.CellPublisher;
import dev.coppice.server.runtime.NodeContext;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongConsumer;

/**
 * What the query loops need of the owner thread. They call only {@code publisher}, {@code
 * validator} and the probe states of {@code barriers} on their own threads.
 *
 * @param onCorruptFile receives the id of a segment file that a scan has found damaged
 * @param validator tests whether a peer of a role may send a message, and its arguments
 */
public record OwnerServices(
    NodeContext context,
    List<String> seeds,
    CellPublisher publisher,
    ReadBarriers barriers,
    LongConsumer onCorruptFile,
    BiPredicate<Message, Role> validator) {}
