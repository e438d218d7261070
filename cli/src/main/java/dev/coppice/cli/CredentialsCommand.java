package dev.coppice.cli;

import dev.coppice.protocol.net.CredentialFiles;
import dev.coppice.protocol.runtime.Role;
import dev.coppice.server.security.Credentials;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "credentials",
    description = {
      "Create the certificates and tokens that a cluster needs beyond loopback.",
      "Copy the whole directory to each node. Give a client only the CA certificate and one token."
    },
    footer = "  coppice credentials secrets --hosts db1.example.com,db2.example.com,10.0.0.3")
final class CredentialsCommand implements Runnable {
  @Spec private CommandSpec spec;

  @Parameters(paramLabel = "DIR", description = "The output directory. No file is overwritten.")
  private Path directory;

  @Option(
      names = "--hosts",
      paramLabel = "HOST",
      split = ",",
      description = "The names and IP addresses that HTTPS clients use. Loopback is always valid.")
  private List<String> hosts = new ArrayList<>();

  @Override
  public void run() {
    Credentials.create(directory, hosts);
    spec.commandLine()
        .getOut()
        .printf(
            "Created the credentials.%n  Nodes:   --credentials %s%n"
                + "  Clients: --ca-certificate %s --token-file %s%n  Tokens:  %s%n",
            directory,
            directory.resolve(CredentialFiles.CA_CERTIFICATE),
            directory.resolve(CredentialFiles.getTokenFileName(Role.READ_WRITE)),
            String.join(
                ", ",
                CredentialFiles.TOKEN_ROLES.stream()
                    .map(CredentialFiles::getTokenFileName)
                    .toList()));
  }
}
