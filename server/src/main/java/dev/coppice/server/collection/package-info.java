/**
 * Creates and deletes collections, switches aliases and declares fields. {@link
 * dev.coppice.server.collection.CatalogLeader} does that on the directory's leader, and {@link
 * dev.coppice.server.collection.CollectionFence} refuses the reads that such a change has outdated.
 */
@NullMarked
package dev.coppice.server.collection;

import org.jspecify.annotations.NullMarked;
