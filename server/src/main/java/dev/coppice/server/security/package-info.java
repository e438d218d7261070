/** Creates the certificates and tokens of a cluster. */
@NullMarked
package dev.coppice.server.security;

import org.jspecify.annotations.NullMarked;
