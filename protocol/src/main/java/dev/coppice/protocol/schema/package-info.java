/**
 * The annotation that lets records evolve. It has its own package because the codec depends on the
 * messages, which carry it.
 */
@NullMarked
package dev.coppice.protocol.schema;

import org.jspecify.annotations.NullMarked;
