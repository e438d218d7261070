/**
 * The HTTP API, the dashboard and the Prometheus metrics of a node. The entry point is {@link
 * dev.coppice.gateway.HttpServer}.
 *
 * <p>This package is a gateway: it runs on its own threads, outside the node's event loop and the
 * simulator, and reaches the cluster through an ordinary routing client.
 */
@NullMarked
package dev.coppice.gateway;

import org.jspecify.annotations.NullMarked;
