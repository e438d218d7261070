package dev.coppice.protocol.message;

/**
 * A request whose {@code @Added} components can change its meaning. Release 0.6.0 would skip them
 * and do something else, so a value that uses them is encoded with a second tag, which that release
 * refuses as unsupported.
 */
public interface Extensible {
  /** Returns whether a reader that skips the components of feature level 4 would go wrong. */
  boolean isExtended();
}
