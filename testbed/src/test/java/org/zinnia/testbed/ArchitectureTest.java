package org.zinnia.testbed;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.time.Clock;
import java.time.Instant;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** The boundaries of docs/architecture.md. This module's class path has every other module. */
class ArchitectureTest {
  private static final String[] CORE_PACKAGES = {"org.zinnia.consensus..", "org.zinnia.ledger.."};
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("org.zinnia");

  /**
   * One slice for each package. The documented classes of {@code org.zinnia.client} are both
   * facades and the value types below them, so each of those is a slice, as is each public record
   * in one.
   */
  private static final class PackageSlices implements SliceAssignment {
    @Override
    public SliceIdentifier getIdentifierOf(JavaClass type) {
      if (!type.getPackageName().equals("org.zinnia.client")) {
        return type.getPackageName().startsWith("org.zinnia.")
            ? SliceIdentifier.of(type.getPackageName())
            : SliceIdentifier.ignore();
      }
      return type.getEnclosingClass()
          .filter(_ -> !(type.isRecord() && type.getModifiers().contains(JavaModifier.PUBLIC)))
          .map(this::getIdentifierOf)
          .orElseGet(() -> SliceIdentifier.of(type.getName()));
    }

    @Override
    public String getDescription() {
      return "the packages, and the classes of org.zinnia.client";
    }
  }

  @Test
  void hasNoPackageCycle() {
    slices().assignedFrom(new PackageSlices()).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void keepsThreadsFilesAndSocketsOutOfTheCore() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE_PACKAGES)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.nio.file..", "java.nio.channels..", "java.net..", "org.zinnia.protocol.file..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.lang\\.Thread|java\\.io\\.\\w*File\\w*|java\\.util\\.concurrent\\.(Executors|ForkJoinPool|ThreadLocalRandom)")
        .check(CLASSES);
  }

  @Test
  void keepsClocksAndUnseededRandomnessOutOfTheCore() {
    noClasses()
        .that()
        .resideInAnyPackage(CORE_PACKAGES)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(Math.class, "random")
        .orShould()
        .callConstructor(Random.class)
        .orShould()
        .dependOnClassesThat()
        .areAssignableTo(Clock.class)
        .check(CLASSES);
  }

  @Test
  void changesTheLedgerStateOnlyInsideTheLedger() {
    noClasses()
        .that()
        .resideOutsideOfPackage("org.zinnia.ledger..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "org.zinnia.ledger.state..",
            "org.zinnia.ledger.payments",
            "org.zinnia.ledger.execution",
            "org.zinnia.ledger.replay",
            "org.zinnia.ledger.legacy")
        .check(CLASSES);
  }
}
