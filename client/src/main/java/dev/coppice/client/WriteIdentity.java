package dev.coppice.client;

import dev.coppice.protocol.message.Limits;

/**
 * Names a write on behalf of another program, such as an HTTP caller. That program sends one write
 * at a time per {@code clientId}, with increasing sequences, and repeats the identity on a retry. A
 * write is refused if its {@code clientId} starts with {@code dated-}, unless its {@code
 * WriteCaller} dates the first attempt, as the gateway's does.
 */
public record WriteIdentity(String clientId, long sequence) {
  public WriteIdentity {
    Limits.checkWriteIdentity(clientId, sequence);
  }
}
