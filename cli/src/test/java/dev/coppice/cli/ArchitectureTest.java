package dev.coppice.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Arrays;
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
    "raft, raft",
    "index, index geometry",
    "protocol, protocol geometry",
    "client, client protocol geometry",
    "server, server client protocol index raft geometry",
    "bench, bench client protocol geometry"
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
    slices().matching("dev.coppice.(**)").should().beFreeOfCycles().check(CLASSES);
  }
}
