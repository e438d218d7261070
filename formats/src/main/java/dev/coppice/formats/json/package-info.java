/** Parses JSON Lines, and describes malformed JSON, for the HTTP gateway too. */
@NullMarked
package dev.coppice.formats.json;

import org.jspecify.annotations.NullMarked;
