package dev.coppice.protocol.message;

/** A record that travels in an envelope. Its arrays are never modified after construction. */
public interface Message {
  /**
   * Returns whether the message travels in fragments if it exceeds a frame. That is for messages
   * whose size follows the state of the cluster; a request's size is its sender's choice.
   */
  default boolean allowsFragments() {
    return false;
  }
}
