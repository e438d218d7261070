/** Tracks open intents, and whether their cells accept writes. */
@NullMarked
package dev.coppice.server.write.intent;

import org.jspecify.annotations.NullMarked;
