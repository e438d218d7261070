package dev.coppice.protocol.net;

import dev.coppice.protocol.runtime.Role;
import java.util.List;
import java.util.Locale;

/** The names of the files in a credentials directory. */
public final class CredentialFiles {
  public static final String CA_CERTIFICATE = "ca.pem";
  public static final String NODE_CERTIFICATE = "node.pem";
  public static final String NODE_KEY = "node-key.pem";

  /** The roles that have a token. Nodes authenticate with their certificate. */
  public static final List<Role> TOKEN_ROLES = List.of(Role.READ_ONLY, Role.READ_WRITE, Role.ADMIN);

  private CredentialFiles() {}

  /** Returns a name such as {@code read-only.token}. */
  public static String getTokenFileName(Role role) {
    return role.name().toLowerCase(Locale.ROOT).replace('_', '-') + ".token";
  }
}
