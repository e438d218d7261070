/**
 * The leader of an ID shard, which accepts writes, commits their intents and applies them to the
 * cells.
 */
@NullMarked
package dev.coppice.server.write;

import org.jspecify.annotations.NullMarked;
