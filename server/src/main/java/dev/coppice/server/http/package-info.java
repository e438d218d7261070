/**
 * The HTTP API, the dashboard and the Prometheus metrics of a node. The entry point is {@link
 * dev.coppice.server.http.HttpServer}.
 *
 * <p>This package is a gateway: it runs on its own threads, outside the node's event loop and the
 * simulator, and reaches the cluster through an ordinary routing client.
 */
@NullMarked
package dev.coppice.server.http;

import org.jspecify.annotations.NullMarked;
