/**
 * The scheduler and the transport on a real thread and real sockets. The entry points are {@link
 * dev.coppice.protocol.net.EventLoop} and {@link dev.coppice.protocol.net.NettyTransport}.
 */
@NullMarked
package dev.coppice.protocol.net;

import org.jspecify.annotations.NullMarked;
