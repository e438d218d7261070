package dev.coppice.cli.catalog;

import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.client.CoppiceClient;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The subcommands of {@code coppice alias}. */
@Command(
    name = "alias",
    description = "Give a collection a second name, which can later switch to another collection.",
    footer = "  coppice alias set tiles tiles_v2")
public final class AliasCommand {
  @Spec private CommandSpec spec;

  @Command(
      name = "set",
      description = "Create or switch an alias. Every later request uses the new target.",
      footer = "  coppice alias set tiles tiles_v2")
  void setAlias(
      @Parameters(paramLabel = "ALIAS", description = "The alias's name.") String alias,
      @Parameters(paramLabel = "COLLECTION", description = "Its target.") String collectionName,
      @Mixin ConnectionOptions connection) {
    try (CoppiceClient client = connection.connect()) {
      client.setAlias(alias, collectionName);
    }
    spec.commandLine()
        .getOut()
        .printf("Alias %s stands for collection %s.%n", alias, collectionName);
  }

  @Command(
      name = "delete",
      description = "Delete an alias, and no points.",
      footer = "  coppice alias delete tiles")
  void deleteAlias(
      @Parameters(paramLabel = "ALIAS", description = "The alias's name.") String alias,
      @Mixin ConnectionOptions connection) {
    try (CoppiceClient client = connection.connect()) {
      client.deleteAlias(alias);
    }
    spec.commandLine().getOut().printf("Alias %s is deleted.%n", alias);
  }
}
