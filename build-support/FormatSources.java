import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Runs google-java-format on every source file. Arguments: the formatter jar, and {@code check} or
 * {@code write}.
 */
public final class FormatSources {
  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path formatterJar = Path.of(arguments[0]);
    Path fileList = formatterJar.resolveSibling("java-sources.txt");
    try (Stream<Path> paths = Files.walk(Path.of(""))) {
      Files.write(
          fileList,
          paths
              .map(Path::toString)
              .filter(path -> path.endsWith(".java") && !path.matches("\\..*|(.*/)?target/.*"))
              .toList());
    }
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command = new ArrayList<>(List.of(java, "-jar", formatterJar.toString()));
    boolean isWrite = arguments[1].equals("write");
    command.addAll(isWrite ? List.of("--replace") : List.of("--dry-run", "--set-exit-if-changed"));
    command.add("@" + fileList);
    int exitCode = new ProcessBuilder(command).inheritIO().start().waitFor();
    if (exitCode != 0 && !isWrite) {
      System.err.println("To format the files above, run: mvn -N verify -Dformat.mode=write");
    }
    System.exit(exitCode);
  }
}
