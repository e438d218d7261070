package dev.coppice.protocol.message;

/** A record that travels in an envelope. Its arrays are never modified after construction. */
public interface Message {}
