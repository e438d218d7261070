package dev.coppice.protocol.codec;

import dev.coppice.protocol.message.Message;

/** Replaces a received message that only a later release can decode. It is never encoded. */
public record UnsupportedMessage(String reason) implements Message {}
