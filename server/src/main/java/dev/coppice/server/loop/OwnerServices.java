package dev.coppice.server.loop;

import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.collection.CollectionFence;
import dev.coppice.server.confirmation.ReadBarriers;
import dev.coppice.server.query.scan.CellPublisher;
import dev.coppice.server.runtime.NodeContext;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/**
 * What the query loops need of the owner thread. They call only {@code publisher}, {@code
 * collectionFence}, {@code admitsReads}, {@code validator} and the probe states of {@code barriers}
 * on their own threads.
 *
 * @param onCorruptFile receives the id of a segment file that a scan has found damaged
 * @param admitsReads false while the owner thread would hold or refuse reads
 */
public record OwnerServices(
    NodeContext context,
    List<String> seeds,
    CellPublisher publisher,
    ReadBarriers barriers,
    LongConsumer onCorruptFile,
    CollectionFence collectionFence,
    BooleanSupplier admitsReads,
    Validator validator) {
  /** Tests whether a peer of {@code role} may send {@code message}, and its arguments. */
  public interface Validator {
    boolean isValid(Message message, Role role, CollectionSpec collection);
  }
}
