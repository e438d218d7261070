package dev.coppice.protocol.rpc;

import dev.coppice.protocol.message.Message;

/** The result of a call that got no answer. The request may or may not have taken effect. */
public record NoReply() implements Message {}
