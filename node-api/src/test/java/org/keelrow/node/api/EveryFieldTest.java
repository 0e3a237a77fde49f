package org.keelrow.node.api;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.CaseFormat;
import com.google.protobuf.Descriptors.Descriptor;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.PartySummary;

/** A field that nothing sets reads as 0, which is a wrong answer that no client can notice. */
class EveryFieldTest {
  @Test
  void theNodeSetsEachFieldOfItsMainViews() {
    Set<String> set =
        new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("org.keelrow.node")
                .stream()
                .flatMap(type -> type.getCodeUnitAccessesFromSelf().stream())
                .map(
                    call ->
                        call.getTargetOwner().getName()
                            + call.getName()
                                .replaceFirst(
                                    "^(set|addAll|add|putAll|put|get(?=.*Builder$))(.*?)(Builder)?$",
                                    ".$2"))
                .collect(toSet());

    assertThat(
            Stream.of(
                    PartySummary.getDescriptor(),
                    Channel.getDescriptor(),
                    Lease.getDescriptor(),
                    Contract.getDescriptor())
                .flatMap(EveryFieldTest::fieldsOf)
                .filter(field -> !set.contains(field)))
        .isEmpty();
  }

  private static Stream<String> fieldsOf(Descriptor view) {
    return view.getFields().stream()
        .map(
            field ->
                "org.keelrow.api.v1.%s$Builder.%s"
                    .formatted(
                        view.getName(),
                        CaseFormat.LOWER_UNDERSCORE.to(CaseFormat.UPPER_CAMEL, field.getName())));
  }
}
