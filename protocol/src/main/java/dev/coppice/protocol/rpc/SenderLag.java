package dev.coppice.protocol.rpc;

/** What the sender of a request says about its wall clock. A queue can look like a lag. */
public enum SenderLag {
  /** No reply has shown it a lag, so a late request was queued. */
  ABSENT,
  /** A reply has had a later time than the sender's clock at its arrival. */
  PRESENT,
  /** Its clock was set back, so its earlier requests are no reference. */
  SET_BACK,
  /** It does not compare clocks, like an HTTP caller. */
  UNKNOWN
}
