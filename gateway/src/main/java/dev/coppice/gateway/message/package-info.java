/**
 * HTTP requests and responses: their routes, limits and errors, and their JSON and binary bodies.
 */
@NullMarked
package dev.coppice.gateway.message;

import org.jspecify.annotations.NullMarked;
