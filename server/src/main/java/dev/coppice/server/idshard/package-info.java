/**
 * The replicated state of an ID shard: each id's version and vector, open intents and client
 * sessions.
 */
@NullMarked
package dev.coppice.server.idshard;

import org.jspecify.annotations.NullMarked;
