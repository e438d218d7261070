package dev.coppice.protocol.message;

/**
 * A request whose {@code @Added} components can change its meaning. A value that uses them is
 * encoded with a second tag, which a release without those components refuses.
 */
public interface Extensible {
  /** Returns whether a reader that skips the components of feature level 4 would go wrong. */
  boolean isExtended();
}
