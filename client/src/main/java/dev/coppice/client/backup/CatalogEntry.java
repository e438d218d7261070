package dev.coppice.client.backup;

import dev.coppice.protocol.cluster.CollectionRecord;
import java.util.List;

/** A collection and its aliases. */
public record CatalogEntry(CollectionRecord record, List<String> aliases) {}
