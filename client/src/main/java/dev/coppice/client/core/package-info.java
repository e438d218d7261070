/**
 * The client without threads or sockets, so that the simulator runs it too. Applications use {@code
 * CoppiceClient}.
 */
@NullMarked
package dev.coppice.client.core;

import org.jspecify.annotations.NullMarked;
