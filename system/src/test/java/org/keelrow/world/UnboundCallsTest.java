package org.keelrow.world;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A server may reach the time, threads, network and disk only in ways that the simulator binds. */
class UnboundCallsTest {
  /** The starts of the names of what it does not bind. */
  private static final Pattern UNBOUND =
      Pattern.compile(
          String.join(
              "|",
              "java.lang.(Process|management.|ref.(Cleaner|ReferenceQueue)|foreign.(Linker|SymbolLookup))",
              "java.lang.Runtime.(exec|freeMemory|totalMemory|load)",
              "java.lang.System.(load|inheritedChannel)",
              "com.sun.management.",
              "java.util.concurrent.ForkJoinPool.(schedule|submitWithTimeout|externalSubmit|invoke)",
              "java.net.(Datagram|Multicast|http.|ServerSocket.accept|NetworkInterface)",
              "java.net.InetAddress.(getByName|getAllByName|getLocalHost|getHostName|getCanonical|isReachable)",
              "java.nio.channels.(Asynchronous|Datagram|Pipe|FileChannel.(map|transfer))",
              "java.nio.file.(Watch|Files.copy|FileStore.get(Usable|Total|Unallocated))",
              "java.io.File.get(Free|Total)Space",
              "java.security.SecureRandom.(generateSeed|getSeed)",
              "io.netty.channel.(epoll|kqueue|uring)"));

  /** Who may use one all the same, and why that changes no history. */
  private static final Map<String, String> EXCUSED =
      Map.of(
          "org.keelrow.net.Resolver", "simulated networks have no host names",
          "org.keelrow.net.Descriptors", "a simulated network comes near no limit of open files",
          "org.keelrow.net.Consumption", "only a drill on other machines asks for it",
          "org.keelrow.net.JvmMetrics", "neither the check nor a drill asks for metrics",
          "org.keelrow.ledger.raft.Applier", "a virtual thread has no CPU time");

  @Test
  void noServerUsesWhatTheSimulatorCannotBind() {
    noClasses()
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe("the simulator does not bind", UnboundCallsTest::escapes))
        .check(
            new ClassFileImporter()
                .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
                .importPackages(
                    "org.keelrow.net",
                    "org.keelrow.ledger",
                    "org.keelrow.keeper",
                    "org.keelrow.node"));
  }

  private static boolean escapes(JavaAccess<?> access) {
    return UNBOUND.matcher(access.getTarget().getFullName()).lookingAt()
        && !EXCUSED.containsKey(access.getOriginOwner().getName().replaceAll("\\$.*", ""));
  }
}
