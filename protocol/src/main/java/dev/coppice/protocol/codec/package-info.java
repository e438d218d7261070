/**
 * One binary encoding for all records: wire messages, log commands and checkpoints. The entry
 * points are {@link dev.coppice.protocol.codec.RecordCodec} and {@link
 * dev.coppice.protocol.codec.MessageCodec}.
 */
@NullMarked
package dev.coppice.protocol.codec;

import org.jspecify.annotations.NullMarked;
