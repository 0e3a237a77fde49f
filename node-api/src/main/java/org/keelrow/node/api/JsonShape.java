package org.keelrow.node.api;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.Inputs;

/**
 * Refuses the JSON that protobuf's parser would have to guess about. That parser has no strict
 * setting: it keeps the last of two equal keys, takes null for absent, ignores what follows the
 * object, and reads 500.00 or [500] as 500.
 */
final class JsonShape {
  private static final Pattern WHOLE = Pattern.compile("-?\\d{1,20}");
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxTokenCount(StrictProto.MOST_FIELDS).build())
          .build();

  private JsonShape() {}

  /** Throws Jackson's exception for bad JSON, and an {@link ApiError} for a bad value. */
  static void check(String json, Descriptor type) throws IOException {
    try (JsonParser in = JSON.createParser(json)) {
      in.nextToken();
      message(in, "the request", type);
      Inputs.require(in.nextToken() == null, "something follows the request's closing brace");
    }
  }

  private static void message(JsonParser in, String name, Descriptor type) throws IOException {
    expect(in.isExpectedStartObjectToken(), name, "an object");
    Set<FieldDescriptor> seen = new HashSet<>();
    for (String key = in.nextFieldName(); key != null; key = in.nextFieldName()) {
      FieldDescriptor field = fieldOf(type, key);
      Inputs.require(seen.add(field), field.getName() + " is given under both its spellings");
      in.nextToken();
      if (field.isMapField()) {
        expect(in.isExpectedStartObjectToken(), field.getName(), "an object");
        while (in.nextFieldName() != null) {
          in.nextToken();
          value(in, field.getName(), field.getMessageType().findFieldByName("value"));
        }
      } else if (field.isRepeated()) {
        expect(in.isExpectedStartArrayToken(), field.getName(), "a list");
        while (in.nextToken() != JsonToken.END_ARRAY) {
          value(in, field.getName(), field);
        }
      } else {
        value(in, field.getName(), field);
      }
    }
  }

  private static void value(JsonParser in, String name, FieldDescriptor field) throws IOException {
    JsonToken token = in.currentToken();
    expect(token != JsonToken.VALUE_NULL, name, "a value or be left out, not null");
    boolean integer = token == JsonToken.VALUE_NUMBER_INT;
    boolean text = token == JsonToken.VALUE_STRING;
    switch (field.getJavaType()) {
      case MESSAGE -> message(in, name, field.getMessageType());
      case BOOLEAN -> expect(token.isBoolean(), name, "true or false");
      case INT, LONG ->
          expect(
              (integer || text) && WHOLE.matcher(in.getText()).matches(),
              name,
              "a whole number with no point or exponent (money is in cents)");
      case FLOAT, DOUBLE -> expect(token.isNumeric(), name, "a number");
      // A party may be named by its account number.
      case STRING -> expect(text || integer, name, "a string");
      case BYTE_STRING -> expect(text, name, "a string in base64");
      case ENUM -> {
        var choices = field.getEnumType();
        expect(
            integer
                ? choices.findValueByNumber(in.getIntValue()) != null
                : text && choices.findValueByName(in.getText()) != null,
            name,
            "a name from " + choices.getFullName());
      }
    }
  }

  private static FieldDescriptor fieldOf(Descriptor type, String key) {
    return type.getFields().stream()
        .filter(field -> field.getName().equals(key) || field.getJsonName().equals(key))
        .findAny()
        .orElseThrow(
            () -> ApiError.invalid(type.getName() + " has no field " + Inputs.quoted(key)));
  }

  private static void expect(boolean holds, String name, String what) {
    if (!holds) {
      throw ApiError.invalid(name + " must be " + what);
    }
  }
}
