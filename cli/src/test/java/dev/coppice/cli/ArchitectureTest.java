package dev.coppice.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Lives in this module because it is the one that depends on all others. */
class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("dev.coppice");

  @ParameterizedTest
  @CsvSource({
    "geometry, geometry",
    "payload, payload",
    "raft, raft",
    "index, index payload geometry",
    "protocol, protocol payload geometry",
    "client, client protocol payload geometry",
    "formats, formats client protocol payload geometry",
    "gateway, gateway formats client protocol payload geometry",
    "planner, planner protocol payload geometry",
    "server, server planner protocol index raft payload geometry",
    "repair, repair server planner protocol index raft payload geometry",
    "backup, backup server client protocol index raft payload geometry",
    "node, node backup repair server gateway planner client protocol index raft payload geometry",
    "bench, bench formats client protocol payload geometry"
  })
  void moduleDependsOnlyOnLowerModules(String module, String allowedModules) {
    String[] allowedPackages =
        Arrays.stream(allowedModules.split(" "))
            .map(name -> "dev.coppice." + name + "..")
            .toArray(String[]::new);
    noClasses()
        .that()
        .resideInAPackage("dev.coppice." + module + "..")
        .should()
        .dependOnClassesThat(
            JavaClass.Predicates.resideInAPackage("dev.coppice..")
                .and(JavaClass.Predicates.resideOutsideOfPackages(allowedPackages)))
        .check(CLASSES);
  }

  @Test
  void packagesHaveNoCycles() {
    slices().assignedFrom(new PackageSlices()).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void packagesHaveAtMostThirtyClasses() {
    Map<String, Long> classCountsByPackage =
        CLASSES.stream()
            .filter(type -> type.isTopLevelClass() && !type.getSimpleName().equals("package-info"))
            .filter(type -> !type.getName().contains("$"))
            .collect(Collectors.groupingBy(JavaClass::getPackageName, Collectors.counting()));
    assertThat(classCountsByPackage)
        .allSatisfy((name, classCount) -> assertThat(classCount).as(name).isLessThanOrEqualTo(30));
  }

  /**
   * Two kinds of subpackage count as their parent. Those of {@code replica} are parts of a replica
   * set, which owns and calls them. {@code client.search} uses the public types of {@code client},
   * which compatibility keeps in the package of their caller.
   */
  private static final class PackageSlices implements SliceAssignment {
    @Override
    public SliceIdentifier getIdentifierOf(JavaClass type) {
      String name = type.getPackageName();
      return name.startsWith("dev.coppice.")
          ? SliceIdentifier.of(
              name.replaceFirst("(?<=server[.]replica)[.].*|(?<=client)[.]search", ""))
          : SliceIdentifier.ignore();
    }

    @Override
    public String getDescription() {
      return "packages";
    }
  }
}
