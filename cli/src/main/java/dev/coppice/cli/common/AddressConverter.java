package dev.coppice.cli.common;

import dev.coppice.protocol.net.HostAndPort;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Checks that an argument has the form {@code HOST:PORT}. */
public final class AddressConverter implements ITypeConverter<String> {
  @Override
  public String convert(String argument) {
    try {
      return HostAndPort.parse(argument.strip()).toString();
    } catch (IllegalArgumentException e) {
      throw new TypeConversionException(e.getMessage());
    }
  }
}
