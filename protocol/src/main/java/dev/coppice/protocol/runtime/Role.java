package dev.coppice.protocol.runtime;

/** What a peer may do. Each role includes the ones before it. */
public enum Role {
  READ_ONLY,
  READ_WRITE,
  ADMIN,
  NODE;

  public boolean includes(Role other) {
    return compareTo(other) >= 0;
  }
}
