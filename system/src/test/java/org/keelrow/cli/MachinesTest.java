package org.keelrow.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.assignableTo;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.domain.JavaMethod;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.core.Defended;
import org.keelrow.protocol.party.core.Stored;

/** Holds the party to its structure, which docs/internals/architecture.md describes. */
class MachinesTest {
  private static final String PARTY = Party.class.getPackageName();

  /** What a party's host gives it and gets from it. A machine sees nothing else of the party. */
  private static final Set<String> BOUNDARY = Set.of("Setup", "Effects", "Send", "Answered");

  private static final Set<String> SAVES =
      Set.of("save", "changed", "completed", "completing", "saveWithTheNextChange");

  private static final Set<String> EFFECTS = Set.of("Outbox", "Journal", "Requests");

  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages(PARTY);

  private static final DescribedPredicate<JavaClass> RECORDS =
      assignableTo(Stored.class)
          .or(assignableTo(Stored.Part.class))
          .and(
              describe(
                  "not the base",
                  type ->
                      !type.getName().startsWith(Stored.class.getName())
                          && !type.isEquivalentTo(Defended.class)));

  @Test
  void aMachineSeesOnlyTheCoreAndTheSeam() {
    Set<String> crossings = new TreeSet<>();
    for (JavaClass type : CLASSES) {
      for (Dependency dependency : type.getDirectDependenciesFromSelf()) {
        if (!maySee(packageOf(type), dependency.getTargetClass().getBaseComponentType())) {
          crossings.add(dependency.getDescription());
        }
      }
    }
    assertThat(crossings).isEmpty();
  }

  @Test
  void aRecordsFieldsArePrivateOrFinal() {
    fields()
        .that()
        .areDeclaredInClassesThat(RECORDS)
        .should()
        .bePrivate()
        .orShould()
        .beFinal()
        .check(CLASSES);
  }

  @Test
  void whateverChangesARecordHasItSaved() {
    assertThat(
            CLASSES.that(RECORDS).stream()
                .flatMap(type -> type.getMethods().stream())
                .filter(method -> !method.getModifiers().contains(JavaModifier.STATIC))
                .filter(method -> !method.getModifiers().contains(JavaModifier.PRIVATE))
                .filter(method -> withItsHelpers(method).anyMatch(MachinesTest::changesAField)))
        .isNotEmpty()
        .filteredOn(
            method ->
                withItsHelpers(method)
                    .flatMap(part -> part.getMethodCallsFromSelf().stream())
                    .noneMatch(call -> SAVES.contains(call.getName())))
        .isEmpty();
  }

  @Test
  void readingAnotherMachinesFactsChangesNothing() {
    Deque<JavaMethod> toVisit = new ArrayDeque<>();
    for (JavaClass type : CLASSES) {
      if (packageOf(type).equals("seam") && type.isInterface()) {
        type.getMethods().stream()
            .filter(method -> !method.getName().matches("send|catchUp.*"))
            .forEach(toVisit::add);
      }
    }
    Set<JavaMethod> reached = new HashSet<>();
    while (!toVisit.isEmpty()) {
      JavaMethod method = toVisit.remove();
      if (method.getOwner().getPackageName().startsWith(PARTY) && reached.add(method)) {
        calledBy(method).forEach(toVisit::add);
      }
    }
    assertThat(reached).extracting(JavaMethod::getName).contains("toRemove", "isDoneWith");
    assertThat(reached)
        .filteredOn(
            method ->
                SAVES.contains(method.getName())
                    || method.getName().matches("send|catchUp.*|markReady|wakeBy")
                    || EFFECTS.contains(method.getOwner().getSimpleName()))
        .isEmpty();
  }

  /** What it calls or refers to, and what overrides it. */
  private static Stream<JavaMethod> calledBy(JavaMethod method) {
    return Stream.of(
            method.getMethodCallsFromSelf().stream()
                .flatMap(call -> call.getTarget().resolveMember().stream()),
            method.getMethodReferencesFromSelf().stream()
                .flatMap(reference -> reference.getTarget().resolveMember().stream()),
            method.getOwner().getAllSubclasses().stream()
                .flatMap(type -> type.getMethods().stream())
                .filter(other -> other.getName().equals(method.getName())))
        .flatMap(methods -> methods);
  }

  private static boolean maySee(String from, JavaClass target) {
    if (from.isEmpty() || !target.getPackageName().startsWith(PARTY)) {
      return true;
    }
    String to = packageOf(target);
    if (to.isEmpty()) {
      return BOUNDARY.contains(target.getSimpleName());
    }
    return to.equals(from) || to.equals("core") || (to.equals("seam") && !from.equals("core"));
  }

  private static String packageOf(JavaClass type) {
    return type.getPackageName().substring(PARTY.length()).replace(".", "");
  }

  private static Stream<JavaMethod> withItsHelpers(JavaMethod method) {
    return Stream.concat(
        Stream.of(method),
        method.getMethodCallsFromSelf().stream()
            .flatMap(call -> call.getTarget().resolveMember().stream())
            .filter(called -> called.getModifiers().contains(JavaModifier.PRIVATE))
            .flatMap(MachinesTest::withItsHelpers));
  }

  /** It sets a field that is stored, or as a command changes a collection. */
  private static boolean changesAField(JavaMethod method) {
    return method.getFieldAccesses().stream().anyMatch(MachinesTest::setsAStoredField)
        || (method.getRawReturnType().isEquivalentTo(void.class)
            && method.getMethodCallsFromSelf().stream().anyMatch(MachinesTest::changesACollection));
  }

  private static boolean setsAStoredField(JavaFieldAccess access) {
    return access.getAccessType() == JavaFieldAccess.AccessType.SET
        && RECORDS.test(access.getTargetOwner())
        && access.getTarget().resolveMember().stream()
            .noneMatch(field -> field.getModifiers().contains(JavaModifier.TRANSIENT));
  }

  private static boolean changesACollection(JavaMethodCall call) {
    return call.getTargetOwner().isAssignableTo(Collection.class)
        && call.getName().matches("(add|remove|clear|set).*");
  }
}
