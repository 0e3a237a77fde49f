package org.keelrow.cli.reference;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.DescriptorProtos.DescriptorProto;
import com.google.protobuf.DescriptorProtos.EnumDescriptorProto;
import com.google.protobuf.DescriptorProtos.FieldDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.DescriptorProtos.ServiceDescriptorProto;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The reference for the API, from the compiled schema and its comments. */
public final class ApiPage {
  private static final String SCHEMA = "/META-INF/armeria/grpc/keelrow.dsc";

  private final Page page =
      new Page(
          """
          # The API's calls and messages

          This page has the schema `keelrow.v1`, which a running node also shows at `/docs/`. [The programmer's guide](../programs.md) says how to use it.
          """);

  /** An element of a file, by the field numbers and indexes that lead to it. */
  private record Place(FileDescriptorProto file, List<Integer> path) {
    Place at(int field, int index) {
      return new Place(file, Stream.concat(path.stream(), Stream.of(field, index)).toList());
    }

    String comment() {
      return file.getSourceCodeInfo().getLocationList().stream()
          .filter(it -> it.getPathList().equals(path))
          .map(it -> (it.getLeadingComments() + it.getTrailingComments()).replaceAll("\\s+", " "))
          .collect(Collectors.joining());
    }
  }

  private ApiPage() {}

  public static String text() throws IOException {
    var api = new ApiPage();
    try (var schema = requireNonNull(ApiPage.class.getResourceAsStream(SCHEMA))) {
      var files = FileDescriptorSet.parseFrom(schema).getFileList();
      files.stream().filter(file -> file.getServiceCount() > 0).forEach(api::addCalls);
      files.stream()
          .filter(file -> file.getPackage().equals("keelrow.v1") && file.getServiceCount() == 0)
          .sorted(Comparator.comparing(FileDescriptorProto::getName))
          .forEach(api::addTypes);
    }
    return api.page.text();
  }

  private void addCalls(FileDescriptorProto file) {
    Place service = new Place(file, List.of(FileDescriptorProto.SERVICE_FIELD_NUMBER, 0));
    page.paragraph("## Calls");
    page.paragraph(service.comment());
    page.table("call", "takes", "gives", "meaning");
    int index = 0;
    for (var call : file.getService(0).getMethodList()) {
      page.row(
          Page.code(call.getName()),
          (call.getClientStreaming() ? "stream of " : "") + link(call.getInputType()),
          (call.getServerStreaming() ? "stream of " : "") + link(call.getOutputType()),
          service.at(ServiceDescriptorProto.METHOD_FIELD_NUMBER, index++).comment());
    }
  }

  private void addTypes(FileDescriptorProto file) {
    var top = new Place(file, List.of());
    page.paragraph("## " + file.getName());
    for (int i = 0; i < file.getMessageTypeCount(); i++) {
      addMessage(
          "", file.getMessageType(i), top.at(FileDescriptorProto.MESSAGE_TYPE_FIELD_NUMBER, i));
    }
    for (int i = 0; i < file.getEnumTypeCount(); i++) {
      addEnum("", file.getEnumType(i), top.at(FileDescriptorProto.ENUM_TYPE_FIELD_NUMBER, i));
    }
  }

  private void addMessage(String outer, DescriptorProto message, Place place) {
    String name = outer + message.getName();
    page.paragraph("### " + name);
    page.paragraph(place.comment());
    if (message.getFieldCount() > 0) {
      page.table("field", "type", "meaning");
    }
    for (int i = 0; i < message.getFieldCount(); i++) {
      var field = message.getField(i);
      page.row(
          Page.code(field.getName()),
          type(message, field),
          place.at(DescriptorProto.FIELD_FIELD_NUMBER, i).comment());
    }
    for (int i = 0; i < message.getNestedTypeCount(); i++) {
      if (!message.getNestedType(i).getOptions().getMapEntry()) {
        addMessage(
            name + ".",
            message.getNestedType(i),
            place.at(DescriptorProto.NESTED_TYPE_FIELD_NUMBER, i));
      }
    }
    for (int i = 0; i < message.getEnumTypeCount(); i++) {
      addEnum(
          name + ".", message.getEnumType(i), place.at(DescriptorProto.ENUM_TYPE_FIELD_NUMBER, i));
    }
  }

  private void addEnum(String outer, EnumDescriptorProto type, Place place) {
    page.paragraph("### " + outer + type.getName());
    page.paragraph(place.comment());
    page.table("value", "meaning");
    for (int i = 0; i < type.getValueCount(); i++) {
      page.row(
          Page.code(type.getValue(i).getName()),
          place.at(EnumDescriptorProto.VALUE_FIELD_NUMBER, i).comment());
    }
  }

  private static String type(DescriptorProto message, FieldDescriptorProto field) {
    for (var entry : message.getNestedTypeList()) {
      if (entry.getOptions().getMapEntry() && field.getTypeName().endsWith("." + entry.getName())) {
        return "map of " + type(entry, entry.getField(0)) + " to " + type(entry, entry.getField(1));
      }
    }
    String type =
        field.hasTypeName()
            ? link(field.getTypeName())
            : field.getType().name().replace("TYPE_", "").toLowerCase(Locale.ROOT);
    if (field.getProto3Optional()) {
      return "optional " + type;
    }
    if (field.hasOneofIndex()) {
      return type + ", one of " + Page.code(message.getOneofDecl(field.getOneofIndex()).getName());
    }
    return field.getLabel() == FieldDescriptorProto.Label.LABEL_REPEATED ? "list of " + type : type;
  }

  private static String link(String type) {
    String name = type.replace(".keelrow.v1.", "");
    return "[%s](#%s)".formatted(name, name.replace(".", "").toLowerCase(Locale.ROOT));
  }
}
