/**
 * Queues and runs the scans of the cells on this node. {@link
 * dev.coppice.server.query.scan.ScanService} serves other nodes' requests, and {@link
 * dev.coppice.server.query.scan.LocalScanner} those of this node's coordinator.
 */
@NullMarked
package dev.coppice.server.query.scan;

import org.jspecify.annotations.NullMarked;
