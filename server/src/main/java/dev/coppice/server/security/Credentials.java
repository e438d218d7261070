package dev.coppice.server.security;

import dev.coppice.protocol.net.CredentialFiles;
import dev.coppice.protocol.runtime.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Writes everything that a secured cluster needs into one directory. */
public final class Credentials {
  private static final List<String> LOOPBACK_HOSTS = List.of("localhost", "127.0.0.1", "::1");
  private static final Pattern HOST_NAME =
      Pattern.compile("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9._-]{0,252}");
  private static final int TOKEN_BYTES = 32;
  private static final int PEM_LINE_LENGTH = 64;

  private Credentials() {}

  /**
   * Creates the files that {@link CredentialFiles} names, readable only by their owner. The CA's
   * key is discarded, so no further certificate can ever be issued.
   *
   * @param hosts the names and IP addresses at which HTTPS clients reach the nodes; loopback is
   *     added
   * @throws IllegalArgumentException if a host is invalid or one of the files exists; nothing is
   *     written
   */
  public static void create(Path directory, List<String> hosts) {
    Set<String> allHosts = new LinkedHashSet<>(hosts);
    allHosts.addAll(LOOPBACK_HOSTS);
    allHosts.forEach(Credentials::checkHost);
    try {
      Map<String, String> files = generateFiles(allHosts);
      for (String name : files.keySet()) {
        if (Files.exists(directory.resolve(name), LinkOption.NOFOLLOW_LINKS)) {
          throw new IllegalArgumentException(
              "%s already exists, and credentials are never overwritten; choose another directory"
                  .formatted(directory.resolve(name)));
        }
      }
      Files.createDirectories(directory);
      var ownerOnly =
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));
      for (Map.Entry<String, String> file : files.entrySet()) {
        Files.writeString(
            Files.createFile(directory.resolve(file.getKey()), ownerOnly), file.getValue());
      }
    } catch (IOException cause) {
      throw new UncheckedIOException(
          "cannot write credentials to %s: %s".formatted(directory, cause), cause);
    } catch (GeneralSecurityException cause) {
      throw new IllegalStateException("cannot generate P-256 certificates", cause);
    }
  }

  private static void checkHost(String host) {
    if (!CertificateAuthority.isIpAddress(host) && !HOST_NAME.matcher(host).matches()) {
      throw new IllegalArgumentException(
          "host=\"%s\" is not a host name or an IP address without a port".formatted(host));
    }
  }

  private static Map<String, String> generateFiles(Set<String> hosts)
      throws GeneralSecurityException, IOException {
    var authority = new CertificateAuthority();
    KeyPair nodeKeys = CertificateAuthority.generateKeyPair();
    Map<String, String> files = new LinkedHashMap<>();
    files.put(
        CredentialFiles.CA_CERTIFICATE, encodePem("CERTIFICATE", authority.createOwnCertificate()));
    files.put(
        CredentialFiles.NODE_CERTIFICATE,
        encodePem("CERTIFICATE", authority.createNodeCertificate(nodeKeys.getPublic(), hosts)));
    files.put(
        CredentialFiles.NODE_KEY, encodePem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded()));
    var random = new SecureRandom();
    for (Role role : CredentialFiles.TOKEN_ROLES) {
      var token = new byte[TOKEN_BYTES];
      random.nextBytes(token);
      files.put(CredentialFiles.getTokenFileName(role), HexFormat.of().formatHex(token) + "\n");
    }
    return files;
  }

  private static String encodePem(String label, byte[] der) {
    String body = Base64.getMimeEncoder(PEM_LINE_LENGTH, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, body, label);
  }
}
