package io.jhdf.object.datatype;

import io.jhdf.Utils;
import io.jhdf.storage.HdfBackingStorage;
import java.nio.ByteBuffer;

/**
 * Replaces the class of jhdf 0.13.0, which throws for an opaque type without a tag, as h5py writes
 * it. That makes the whole object with such an attribute unreadable. cli/pom.xml excludes the
 * original.
 */
public final class OpaqueDataType extends DataType {
  public OpaqueDataType(ByteBuffer message) {
    super(message);
    int tagBytes = Utils.bitsToInt(classBits, 0, Byte.SIZE);
    message.position(message.position() + tagBytes);
  }

  @Override
  public Class<?> getJavaType() {
    return byte[].class;
  }

  /** Returns all elements as one array of bytes, since Coppice interprets none. */
  @Override
  public Object fillData(ByteBuffer buffer, int[] dimensions, HdfBackingStorage storage) {
    var bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return new byte[][] {bytes};
  }
}
