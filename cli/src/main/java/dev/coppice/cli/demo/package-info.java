/** The hotspot demonstration. The entry point is {@link Demo}. */
@NullMarked
package dev.coppice.cli.demo;

import org.jspecify.annotations.NullMarked;
