package dev.coppice.client.write;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;

/** The write does not belong in its {@link WriteTarget}, and no attempt has an effect there. */
public final class WrongTargetException extends CoppiceException {
  private static final long serialVersionUID = 1;

  public WrongTargetException(String name) {
    super(ErrorCode.UNAVAILABLE, "name=%s stands for another collection now".formatted(name));
  }
}
