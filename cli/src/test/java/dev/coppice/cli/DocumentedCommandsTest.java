package dev.coppice.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;

/**
 * Parses every {@code coppice} command in the code blocks of the manual and in the help texts. This
 * covers the examples that need many cores or machines; python/tests/test_docs.py runs the others.
 */
class DocumentedCommandsTest {
  private static final Pattern CODE_BLOCK = Pattern.compile("(?s)```(?:sh|ini)\\b.*?\n(.*?)```");
  private static final Pattern ASSIGNMENT = Pattern.compile("(?m)^\\s*(\\w+)=\"(.*)\"$");
  private static final Pattern VARIABLE = Pattern.compile("\\$\\{?(\\w+)}?");
  private static final Pattern SUBSTITUTION = Pattern.compile("\\$\\(\\(.*?\\)\\)|\\$\\(.*?\\)");

  /** The arguments end at a comment, a redirection or the next command. */
  private static final Pattern COMMAND =
      Pattern.compile("(?m)(?:^ *|bin/)coppice +(.*?)(?= +(?:#|\\d?>|[|&])|;|$)");

  private static final Pattern ARGUMENT = Pattern.compile("(?:'[^']*'|\"[^\"]*\"|\\S)+");

  static List<Path> listDocuments() throws IOException {
    try (Stream<Path> files = Files.list(Path.of("../docs"))) {
      return Stream.concat(Stream.of(Path.of("../README.md")), files)
          .filter(file -> file.toString().endsWith(".md"))
          .sorted()
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listDocuments")
  void commandsInTheManualParse(Path document) throws IOException {
    CODE_BLOCK
        .matcher(Files.readString(document))
        .results()
        .forEach(block -> assertThat(findErrors(block.group(1))).isEmpty());
  }

  @Test
  void commandsInTheHelpParse() {
    assertExamplesParse(CoppiceCommand.createCommandLine());
  }

  @Test
  void invalidCommandsAreFound() {
    assertThat(findErrors("K=\"-k many\"\nbin/coppice query \\\n  --id 1 $K > output")).hasSize(1);
    assertThat(findErrors("coppice status --seed $SEEDS")).hasSize(1);
    assertThat(findErrors("coppice status --seeds $SEEDS # --seed")).isEmpty();
  }

  private static void assertExamplesParse(CommandLine command) {
    assertThat(findErrors(String.join("\n", command.getCommandSpec().usageMessage().footer())))
        .isEmpty();
    command.getSubcommands().values().forEach(DocumentedCommandsTest::assertExamplesParse);
  }

  private static List<String> findErrors(String script) {
    return COMMAND
        .matcher(expandVariables(script.replace("\\\n", " ")))
        .results()
        .flatMap(command -> parseCommand(command.group(1)))
        .toList();
  }

  /** Expands the variables that the script assigns. Other expansions keep a dollar sign. */
  private static String expandVariables(String script) {
    Map<String, String> values = new HashMap<>();
    ASSIGNMENT
        .matcher(script)
        .results()
        .forEach(match -> values.put(match.group(1), match.group(2)));
    String expanded =
        VARIABLE
            .matcher(script)
            .replaceAll(
                match -> Matcher.quoteReplacement(values.getOrDefault(match.group(1), "$")));
    return SUBSTITUTION.matcher(expanded).replaceAll("\\$");
  }

  /** Returns the errors, except those about a value that only the shell knows. */
  private static Stream<String> parseCommand(String arguments) {
    CommandLine commandLine = CoppiceCommand.createCommandLine();
    collectErrors(commandLine);
    ParseResult result =
        commandLine.parseArgs(
            ARGUMENT
                .matcher(arguments)
                .results()
                .map(MatchResult::group)
                .map(argument -> argument.replaceAll("['\"]", ""))
                .toArray(String[]::new));
    return Stream.iterate(result, parsed -> parsed != null, ParseResult::subcommand)
        .flatMap(parsed -> parsed.errors().stream())
        .filter(
            error ->
                !(error instanceof ParameterException invalid
                    && String.valueOf(invalid.getValue()).contains("$")))
        .map(error -> "coppice %s: %s".formatted(arguments, error.getMessage()))
        .distinct();
  }

  private static void collectErrors(CommandLine command) {
    command.getCommandSpec().parser().collectErrors(true);
    command.getSubcommands().values().forEach(DocumentedCommandsTest::collectErrors);
  }
}
