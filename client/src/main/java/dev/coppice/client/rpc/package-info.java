/** Finds the cluster through its seeds, and converts replies into results. */
@NullMarked
package dev.coppice.client.rpc;

import org.jspecify.annotations.NullMarked;
