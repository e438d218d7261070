package dev.coppice.cli.catalog;

import dev.coppice.cli.common.ConnectionOptions;
import dev.coppice.client.CoppiceClient;
import dev.coppice.client.collection.CollectionInfo;
import dev.coppice.formats.Json;
import dev.coppice.formats.Table;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldType;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.cluster.CollectionSpec.Metric;
import dev.coppice.protocol.message.CollectionOptions;
import java.io.PrintWriter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** The subcommands of {@code coppice collection}. */
@Command(
    name = "collection",
    description = "Create, list and delete collections, and declare their fields.",
    footer = {
      "  coppice collection create tiles --dimension 128 --metric cosine --field location=geo",
      "  coppice collection declare tiles drive_id integer",
      "  coppice collection list"
    })
public final class CollectionCommand {
  private record Description(
      String name,
      int dimension,
      String metric,
      Map<String, String> fields,
      int shardCount,
      List<String> aliases,
      @Nullable String partitionKey) {
    static Description create(CollectionInfo info) {
      var fields = new LinkedHashMap<String, String>();
      info.fields().list().forEach(field -> fields.put(field.key(), field.type().toString()));
      return new Description(
          info.name(),
          info.dimension(),
          info.metric().toString(),
          fields,
          info.shardCount(),
          info.aliases(),
          info.partitionKey());
    }
  }

  @Spec private CommandSpec spec;

  @Command(
      name = "create",
      description = "Create a collection, unless it exists with these settings.",
      footer = "  coppice collection create tiles --dimension 128 --field location=geo")
  void createCollection(
      @Parameters(paramLabel = "NAME", description = "The collection's name.") String name,
      @Option(
              names = "--dimension",
              required = true,
              paramLabel = "N",
              description = "The components of a vector.")
          int dimension,
      @Option(
              names = "--metric",
              defaultValue = "euclidean",
              paramLabel = "METRIC",
              description = "euclidean (the default) or cosine.")
          Metric metric,
      @Option(
              names = "--field",
              paramLabel = "KEY=TYPE",
              description = "A payload key that filters may name. Repeat it for each field.")
          @Nullable List<String> fields,
      @Option(
              names = "--id-shards",
              paramLabel = "N",
              description = "The number of ID shards (default: one per two nodes).")
          int shardCount,
      @Option(
              names = "--partition-key",
              paramLabel = "KEY",
              description = "A geo, keyword or integer field by which to place the points.")
          @Nullable String partitionKey,
      @Mixin ConnectionOptions connection) {
    var declared =
        new Fields(
            fields == null
                ? List.of()
                : fields.stream().map(CollectionCommand::parseField).toList());
    try (CoppiceClient client = connection.connect()) {
      client.createCollection(
          name, new CollectionOptions(dimension, metric, declared, shardCount, partitionKey));
    }
    spec.commandLine().getOut().printf("Collection %s is ready.%n", name);
  }

  @Command(
      name = "list",
      description = "Show the settings of all collections, or of one.",
      footer = "  coppice collection list tiles --json")
  void listCollections(
      @Parameters(paramLabel = "NAME", arity = "0..1", description = "A collection or an alias.")
          @Nullable String name,
      @Option(names = "--json", description = "Print one JSON object per collection.")
          boolean isJson,
      @Mixin ConnectionOptions connection) {
    List<CollectionInfo> collections;
    try (CoppiceClient client = connection.connect()) {
      collections =
          name == null
              ? client.listCollections()
              : List.of(client.getCollection(name).describeCollection());
    }
    PrintWriter output = spec.commandLine().getOut();
    var table =
        new Table(
            "NAME", ">DIMENSION", "METRIC", ">ID SHARDS", "ALIASES", "PARTITION KEY", "FIELDS");
    for (CollectionInfo info : collections) {
      Description each = Description.create(info);
      if (isJson) {
        output.println(Json.MAPPER.writeValueAsString(each));
      }
      // As JSON, a key cannot put control characters on the terminal.
      table.addRow(
          each.name(),
          each.dimension(),
          each.metric(),
          each.shardCount(),
          String.join(",", each.aliases()),
          each.partitionKey() == null ? "" : Json.MAPPER.writeValueAsString(each.partitionKey()),
          Json.MAPPER.writeValueAsString(each.fields()));
    }
    if (!isJson) {
      output.printf("%s", table);
    }
  }

  @Command(
      name = "declare",
      description = "Declare a field, and wait until filters on it cover every point.",
      footer = "  coppice collection declare tiles drive_id integer")
  void declareField(
      @Parameters(paramLabel = "NAME", description = "A collection or an alias.") String name,
      @Parameters(paramLabel = "KEY", description = "A top-level key of the payloads.") String key,
      @Parameters(paramLabel = "TYPE", description = "One of ${COMPLETION-CANDIDATES}.")
          FieldType type,
      @Mixin ConnectionOptions connection) {
    try (CoppiceClient client = connection.connect()) {
      client.getCollection(name).declareField(key, type);
    }
    spec.commandLine().getOut().println("The field is declared.");
  }

  @Command(
      name = "delete",
      description = "Delete a collection and all its points.",
      footer = "  coppice collection delete tiles")
  void deleteCollection(
      @Parameters(paramLabel = "NAME", description = "The collection's name.") String name,
      @Mixin ConnectionOptions connection) {
    try (CoppiceClient client = connection.connect()) {
      client.deleteCollection(name);
    }
    spec.commandLine().getOut().printf("Collection %s is deleted.%n", name);
  }

  private static Field parseField(String text) {
    int separatorIndex = text.lastIndexOf('=');
    if (separatorIndex < 0) {
      throw new IllegalArgumentException("--field=%s is not KEY=TYPE".formatted(text));
    }
    return new Field(
        text.substring(0, separatorIndex), FieldType.parse(text.substring(separatorIndex + 1)));
  }
}
