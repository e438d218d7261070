/** The messages and the transport that clients and nodes share. */
@NullMarked
package dev.coppice.protocol;

import org.jspecify.annotations.NullMarked;
