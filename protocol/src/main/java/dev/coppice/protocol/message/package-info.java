/** The messages between clients and nodes. */
@NullMarked
package dev.coppice.protocol.message;

import org.jspecify.annotations.NullMarked;
