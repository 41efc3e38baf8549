package io.tidemark.cli;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaCall;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.properties.HasOwner;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.tidemark.origin.directory.TableDefinition;
import io.tidemark.origin.ledger.Proposal;
import io.tidemark.origin.member.NamedTables;
import io.tidemark.origin.member.Origin;
import io.tidemark.origin.placed.PlacedRows;
import io.tidemark.origin.tables.OriginTables;
import io.tidemark.replica.OriginReplica;
import io.tidemark.server.origin.OriginNode;
import io.tidemark.server.routes.TableRoutes;
import io.tidemark.store.Row;
import io.tidemark.store.Table;
import io.tidemark.store.TableView;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

/** The shape of the product, which the compiler alone does not keep. */
class ArchitectureTest {
  private static final List<String> ORDER =
      List.of(
          "core",
          "store",
          "bulk",
          "stream",
          "replica",
          "net",
          "api",
          "client",
          "formats",
          "consensus",
          "origin",
          "publish",
          "node",
          "sidecar",
          "server",
          "transfer",
          "kafka",
          "load",
          "follow",
          "cli");
  private static final String[] LIBRARY = packages(ORDER.subList(0, ORDER.indexOf("client") + 1));
  private static final String[] PROTOCOLS =
      packages(List.of("bulk", "stream", "replica", "consensus", "origin"));
  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("-tests.jar"))
          .importPackages(ORDER.stream().map(module -> "io.tidemark." + module).toList());

  private static String[] packages(List<String> modules) {
    return modules.stream().map(module -> "io.tidemark." + module + "..").toArray(String[]::new);
  }

  @Test
  void eachModuleUsesOnlyThoseBeforeIt() {
    for (int i = 1; i < ORDER.size(); i++) {
      noClasses()
          .that()
          .resideInAnyPackage(packages(ORDER.subList(0, i)))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(packages(List.of(ORDER.get(i), "simkit", "rig")))
          .check(PRODUCT);
    }
  }

  /** A table that was moved is placed too, which only {@code MovableRows.isPlaced} knows. */
  @Test
  void noRuleAsksWhetherATableWasCreatedPlaced() {
    noClasses()
        .that()
        .doNotBelongToAnyOf(TableDefinition.class, NamedTables.class, TableRoutes.class)
        .should()
        .callMethod(TableDefinition.class, "placed")
        .check(PRODUCT);
  }

  /** All others change one by its own methods, which keep its writer's name. */
  @Test
  void onlyParsersMakeAWriteToSave() {
    noClasses()
        .that()
        .haveNameNotMatching(
            ".*\\.(WriteBody|CopyBody|SetAsideRoutes|(Positional)?Proposal(\\$Save)?)")
        .should()
        .callConstructorWhere(
            JavaCall.Predicates.target(
                HasOwner.Predicates.With.owner(JavaClass.Predicates.type(Proposal.Save.class))))
        .check(PRODUCT);
  }

  @Test
  void anOriginReachesRowsOnlyThroughTableRows() {
    noClasses()
        .that()
        .resideInAnyPackage("io.tidemark.origin..")
        .and()
        .resideOutsideOfPackages(
            "io.tidemark.origin.tables", "io.tidemark.origin.writes", "io.tidemark.origin.parts")
        .and()
        // It only has the method that refuses to give a view.
        .doNotBelongToAnyOf(PlacedRows.class)
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(Table.class, TableView.class, Row.class, OriginReplica.class)
        .check(PRODUCT);
    noClasses()
        .that()
        .resideOutsideOfPackages("io.tidemark.origin.tables", "io.tidemark.origin.parts")
        .and()
        // These make the default table's, and warm its code up.
        .doNotBelongToAnyOf(Origin.class, OriginNode.class)
        .should()
        .dependOnClassesThat()
        .belongToAnyOf(OriginTables.class)
        .check(PRODUCT);
  }

  @Test
  void theLibraryBringsOnlySmallDependencies() {
    var allowed =
        resideInAnyPackage(
            "io.tidemark..",
            "java..",
            "javax..",
            "com.sun.management",
            "org.jspecify..",
            "org.slf4j",
            "io.netty..",
            "tools.jackson.core..",
            "com.dynatrace.hash4j..",
            "com.github.luben.zstd");
    classes()
        .that()
        .resideInAnyPackage(LIBRARY)
        .and()
        .resideOutsideOfPackage("io.tidemark.api.status")
        .should()
        .onlyDependOnClassesThat(allowed)
        .check(PRODUCT);
  }

  @Test
  void theLibraryNeverEndsItsHost() {
    noClasses()
        .that()
        .resideInAnyPackage(LIBRARY)
        .should()
        .callMethod(System.class, "exit", int.class)
        .orShould()
        .callMethod(Runtime.class, "exit", int.class)
        .orShould()
        .callMethod(Runtime.class, "halt", int.class)
        .check(PRODUCT);
  }

  @Test
  void protocolsHaveNoClockSocketFileOrChanceOfTheirOwn() {
    noClasses()
        .that()
        .resideInAnyPackage(PROTOCOLS)
        .and()
        // It reads an earlier release's files once, before the origin starts.
        .resideOutsideOfPackage("io.tidemark.origin.upgrade")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage("java.net..", "java.nio.file..", "java.nio.channels..", "io.netty..")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(UUID.class, "randomUUID")
        .orShould()
        .callMethod(ThreadLocalRandom.class, "current")
        .orShould()
        .callMethod(Thread.class, "start")
        .orShould()
        .callMethodWhere(
            target(nameMatching("sleep|startVirtualThread|orTimeout|completeOnTimeout")))
        .check(PRODUCT);
  }
}
