package dev.coppice.client.write;

import dev.coppice.protocol.cluster.CollectionRecord;

/**
 * The only collection that a caller's write may reach. The caller has checked the payloads against
 * {@code record}.
 *
 * @param isFormer the name has left it, so the write only continues there if an earlier attempt
 *     with the same identity was accepted
 */
public record WriteTarget(CollectionRecord record, boolean isFormer) {}
