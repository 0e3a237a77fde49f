package org.keelrow.cli;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.target;
import static com.tngtech.archunit.core.domain.JavaAccess.Predicates.targetOwner;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.type;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.name;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.security.SecureRandom;
import java.time.Clock;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;
import org.keelrow.deploy.Child;
import org.keelrow.deploy.LedgerSeats;
import org.keelrow.deploy.Restoration;
import org.keelrow.deploy.Rewiring;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig;
import org.keelrow.node.Node;
import org.keelrow.node.api.access.ReservedPlace;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.ledger.Totals;

/** The boundaries that Maven's modules cannot draw. It lives here, where every module is seen. */
class BoundariesTest {
  private static final String[] PURE = {
    "org.keelrow.protocol..", "org.keelrow.rules..", "org.keelrow.keeper.quorum.."
  };

  private static final JavaClasses PRODUCT =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .withImportOption(location -> !location.contains("/org/keelrow/api/v1/"))
          .importPackages("org.keelrow");

  @Test
  void theProtocolHasNoInputOutputThreadsOrChance() {
    noClasses()
        .that()
        .resideInAnyPackage(PURE)
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "java.io..",
                    "java.net..",
                    "java.nio.file..",
                    "java.nio.channels..",
                    "org.slf4j..",
                    "org.keelrow.net..")
                .and(not(belongToAnyOf(Address.class, Endpoint.class, Fingerprint.class)))
                .or(
                    belongToAnyOf(
                        Thread.class,
                        Executor.class,
                        Executors.class,
                        CompletableFuture.class,
                        Random.class,
                        SecureRandom.class,
                        ThreadLocalRandom.class,
                        Clock.class)))
        .orShould()
        .callMethod(Address.class, "resolve")
        .check(PRODUCT);
  }

  @Test
  void theProtocolReadsNoClock() {
    noClasses()
        .that()
        .resideInAnyPackage(PURE)
        .should()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(LocalDate.class, "now")
        .check(PRODUCT);
  }

  @Test
  void aKeeperCannotSign() {
    noClasses()
        .that()
        .resideInAnyPackage("org.keelrow.keeper..", "org.keelrow.protocol.watch..")
        .should()
        .dependOnClassesThat()
        .haveSimpleName("Signer")
        .check(PRODUCT);
  }

  @Test
  void theApiSeesTheNodeOnlyAsAHost() {
    classes()
        .that(
            belongToAnyOf(Node.class)
                .or(resideInAnyPackage("org.keelrow.node.store..", "org.keelrow.node.history")))
        .should()
        .onlyHaveDependentClassesThat()
        .resideInAnyPackage(
            "org.keelrow.node", "org.keelrow.node.store", "org.keelrow.node.history")
        .check(PRODUCT);
  }

  /**
   * A new limit on commands belongs in one of the gates, which all go by {@link Urgency}. The
   * others refuse reads or the node's own chores, or only pass the code on.
   */
  @Test
  void onlyTheGatesRefuseACommandForRoom() {
    String gates = "Try|Audit|Node|Callers|Admission";
    String others =
        "Share|ReportRoom|Statement|DefendedRecords|Notes|Blotters|Packer|MissedPostings|Commands|Refusals|HttpErrors";
    noClasses()
        .that()
        .resideInAnyPackage("org.keelrow.node..", "org.keelrow.protocol.engine..")
        .and()
        .haveNameNotMatching(".*\\.(%s|%s)(\\$.*)?".formatted(gates, others))
        .should()
        .accessTargetWhere(target(name("OVERLOADED").or(name("untaken"))))
        .check(PRODUCT);
    classes()
        .that()
        .resideInAnyPackage("org.keelrow.node..", "org.keelrow.protocol.engine..")
        .and()
        .haveNameMatching(".*\\.(%s)".formatted(gates))
        .should()
        .dependOnClassesThat(belongToAnyOf(Urgency.class, ReservedPlace.class))
        .check(PRODUCT);
  }

  @Test
  void noServerDependsOnTheTools() {
    String[] tools = {
      "org.keelrow.rig..", "org.keelrow.drill..", "org.keelrow.check..", "org.keelrow.cli.."
    };
    noClasses()
        .that()
        .resideOutsideOfPackages(tools)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(tools)
        .check(PRODUCT);
  }

  /** Its list of replicas may be years old. Only those that edit it have a use for it. */
  @Test
  void noCommandGoesByTheReplicasOfAConfig() {
    noClasses()
        .that(
            resideInAnyPackage("org.keelrow.cli..", "org.keelrow.deploy..")
                .and(not(belongToAnyOf(Rewiring.class, LedgerSeats.class, Restoration.class))))
        .should()
        .accessTargetWhere(target(name("ledger")).and(targetOwner(type(ProcessConfig.class))))
        .check(PRODUCT);
  }

  @Test
  void onlyTheRigDoesFaultsToItsProcesses() {
    noClasses()
        .that()
        .resideInAnyPackage("org.keelrow.drill..", "org.keelrow.check..")
        .should()
        .callMethod(Child.class, "pause")
        .orShould()
        .callMethod(Child.class, "kill")
        .check(PRODUCT);
  }

  @Test
  void theAuditSharesNoCodeWithTheRulesThatItChecks() {
    noClasses()
        .that()
        .resideInAPackage("org.keelrow.drill.audit..")
        .should()
        .dependOnClassesThat(
            resideInAnyPackage(
                    "org.keelrow.rules..",
                    "org.keelrow.protocol.rules..",
                    "org.keelrow.protocol.ledger..",
                    "org.keelrow.protocol.party..",
                    "org.keelrow.node..")
                .or(belongToAnyOf(Interest.class))
                // What the ledger reports, for the audit to check.
                .and(not(belongToAnyOf(Totals.class))))
        .check(PRODUCT);
  }
}
