package org.keelrow.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.SwitchCase;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.keelrow.net.Version;
import org.keelrow.protocol.chain.Edition;

/**
 * Fails if what is stored or sent changes under the same edition, since the release before could
 * then not run beside this one. It sums up each class's calls of the codecs, with their tags and
 * the enums that they write, so it covers layouts that are written by hand too. It does not see
 * text formats, or two fields of one kind that swap places.
 */
class FormatsGuardTest {
  private static final String COMMAND =
      "mvn -pl system -am verify -Dtest=FormatsGuardTest -Dformats.write=true";
  private static final Path LOCK = Path.of("src/test/resources/formats.lock");
  private static final String EDITION = "(edition)";
  private static final String RELEASE = "(release)";

  private static final Pattern CODEC =
      Pattern.compile(
          "org/keelrow/protocol/codec/(In|Out)\\..*"
              + "|java/nio/ByteBuffer\\.(get|put).*"
              + "|java/io/Data(In|Out)put(Stream)?\\.(read|write).*");

  /** These keep and send nothing that a server reads. */
  private static final Pattern TOOLS =
      Pattern.compile("org\\.keelrow\\.(api|check|cli|drill)\\..*");

  @Test
  void noFormatChangesWithoutAnEdition() throws IOException {
    Map<String, String> locked = new TreeMap<>();
    Files.readAllLines(LOCK).stream()
        .map(line -> line.split(" ", 2))
        .forEach(words -> locked.put(words[0], words[1]));
    String release = requireNonNull(locked.remove(RELEASE));
    Map<String, String> now = layouts();
    Set<String> changed = new TreeSet<>(Maps.difference(locked, now).entriesDiffering().keySet());
    changed.addAll(Sets.symmetricDifference(locked.keySet(), now.keySet()));
    if (changed.isEmpty()) {
      return;
    }

    assertThat(changed.contains(EDITION) || release.equals(Version.CURRENT))
        .as(
            "The formats of %s differ from those of release %s, under the same edition. Raise"
                + " Edition.LATEST, follow docs/reference/formats.md#changing-one, and run '%s'."
                + " If code has only moved and no byte differs, put %s in the last line of %s"
                + " and run that.",
            changed, release, COMMAND, Version.CURRENT, LOCK)
        .isTrue();
    assertThat(Boolean.getBoolean("formats.write"))
        .as(
            "The formats of %s have changed. If that follows"
                + " docs/reference/formats.md#changing-one, run '%s'.",
            changed, COMMAND)
        .isTrue();
    List<String> lines = new ArrayList<>();
    now.forEach((type, sum) -> lines.add(type + " " + sum));
    lines.add(RELEASE + " " + Version.CURRENT);
    Files.write(LOCK, lines);
  }

  private static Map<String, String> layouts() throws IOException {
    Map<String, String> sums = new TreeMap<>(Map.of(EDITION, "" + Edition.LATEST));
    for (JavaClass type :
        new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(location -> !location.contains("/api/v1/"))
            .importPackages("org.keelrow")) {
      List<String> layout = TOOLS.matcher(type.getName()).matches() ? List.of() : layoutOf(type);
      if (!layout.isEmpty()) {
        String sum = Hashing.sha256().hashString(layout.toString(), UTF_8).toString();
        sums.put(type.getName().replace("org.keelrow.", ""), sum.substring(0, 12));
      }
    }
    return sums;
  }

  /** It leaves out the names and order of methods, so that those may change. */
  private static List<String> layoutOf(JavaClass type) throws IOException {
    List<String> layout = new ArrayList<>();
    try (var bytes = type.getSource().orElseThrow().getUri().toURL().openStream()) {
      for (MethodModel method : ClassFile.of().parse(bytes.readAllBytes()).methods()) {
        List<String> steps = method.code().map(FormatsGuardTest::stepsOf).orElse(List.of());
        if (steps.stream().anyMatch(CODEC.asMatchPredicate())) {
          layout.add(steps.toString());
        }
      }
    }
    if (!layout.isEmpty()) {
      type.getMethodCallsFromSelf().stream()
          .filter(call -> call.getName().equals("values") && call.getTargetOwner().isEnum())
          .map(call -> Arrays.stream(call.getTargetOwner().reflect().getEnumConstants()))
          .map(all -> all.map(constant -> ((Enum<?>) constant).name()).toList().toString())
          .distinct()
          .forEach(layout::add);
    }
    return layout.stream().sorted().toList();
  }

  /** Each call of a codec, with the number that was pushed just before, and each switch's cases. */
  private static List<String> stepsOf(CodeModel code) {
    List<String> steps = new ArrayList<>();
    String constant = "";
    for (CodeElement element : code) {
      switch (element) {
        case InvokeInstruction call when CODEC.matcher(nameOf(call)).matches() ->
            steps.add(nameOf(call) + constant);
        case TableSwitchInstruction table -> steps.add(tagsOf(table.cases()));
        case LookupSwitchInstruction lookUp -> steps.add(tagsOf(lookUp.cases()));
        default -> {}
      }
      if (element instanceof Instruction) {
        constant =
            element instanceof ConstantInstruction pushed
                    && pushed.constantValue() instanceof Number number
                ? "(" + number + ")"
                : "";
      }
    }
    return steps;
  }

  private static String nameOf(InvokeInstruction call) {
    return call.owner().asInternalName() + "." + call.name().stringValue();
  }

  private static String tagsOf(List<SwitchCase> cases) {
    return cases.stream().map(SwitchCase::caseValue).toList().toString();
  }
}
