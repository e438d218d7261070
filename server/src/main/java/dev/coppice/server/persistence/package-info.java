/**
 * What a node keeps in its WAL, and how it replays it. The WAL and the immutable segment files are
 * the node's whole durable state.
 */
@NullMarked
package dev.coppice.server.persistence;

import org.jspecify.annotations.NullMarked;
