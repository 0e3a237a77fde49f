package org.keelrow.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.exc.InputCoercionException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.cfg.CoercionAction;
import com.fasterxml.jackson.databind.cfg.CoercionInputShape;
import com.fasterxml.jackson.databind.cfg.MapperBuilder;
import com.fasterxml.jackson.databind.exc.InvalidFormatException;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.node.IntNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.invoke.MethodType;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Reads and writes a record as a TOML file with {@code format = 1}. Paths in the file are relative
 * to it, absent lists and tables are empty, and an unknown key or a value of another type is an
 * error.
 */
public final class TomlFiles {
  private static final String FORMAT_KEY = "format";
  private static final int FORMAT = 1;

  private static final List<CoercionInputShape> SCALARS =
      List.of(
          CoercionInputShape.Integer,
          CoercionInputShape.Float,
          CoercionInputShape.Boolean,
          CoercionInputShape.String,
          CoercionInputShape.EmptyString);

  private static final Map<Class<?>, String> TYPES =
      Map.of(
          int.class, "a whole number",
          long.class, "a whole number",
          boolean.class, "true or false",
          String.class, "text in quotes");

  private TomlFiles() {}

  /** Reads a file, or throws a {@link ConfigException} that names the key or line at fault. */
  public static <T> T read(Path file, Class<T> type) {
    TomlMapper mapper = mapper(file);
    try {
      ObjectNode tree = (ObjectNode) mapper.readTree(PlainFiles.read(file));
      if (tree.has(FORMAT_KEY) && !tree.get(FORMAT_KEY).equals(IntNode.valueOf(FORMAT))) {
        throw new ConfigException(file, "this release reads only format " + FORMAT);
      }
      return mapper.treeToValue(tree.without(FORMAT_KEY), type);
    } catch (JsonMappingException e) {
      throw new ConfigException(file, describe(e));
    } catch (JsonProcessingException e) {
      String line = e.getLocation() == null ? "" : "line " + e.getLocation().getLineNr() + ": ";
      throw new ConfigException(file, line + e.getOriginalMessage());
    }
  }

  public static void write(Path file, Object value) {
    TomlMapper mapper = mapper(file);
    ObjectNode tree = mapper.createObjectNode().put(FORMAT_KEY, FORMAT);
    tree.setAll((ObjectNode) mapper.valueToTree(value));
    try {
      PlainFiles.write(file, mapper.writeValueAsBytes(tree));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
  }

  /** Rewrites the keys in which two values differ. All other lines stay, and their comments. */
  public static <T> void change(Path file, T before, T after) {
    TomlMapper mapper = mapper(file);
    ObjectNode old = mapper.valueToTree(before);
    ObjectNode next = mapper.valueToTree(after);
    Set<String> keys = new LinkedHashSet<>();
    old.fieldNames().forEachRemaining(keys::add);
    next.fieldNames().forEachRemaining(keys::add);
    keys.removeIf(key -> old.path(key).equals(next.path(key)));
    String text = PlainFiles.read(file);
    try {
      for (String key : keys) {
        text =
            TomlText.with(
                text,
                key,
                next.has(key) ? mapper.writeValueAsString(next.deepCopy().retain(key)) : "");
      }
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException("cannot write " + file, e);
    }
    PlainFiles.write(file, text.getBytes(UTF_8));
  }

  /** Makes a mapper take each value only as the type that it was written as. */
  public static <B extends MapperBuilder<?, B>> B strict(B builder) {
    return builder
        .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
        .withCoercionConfigDefaults(
            config -> SCALARS.forEach(shape -> config.setCoercion(shape, CoercionAction.Fail)));
  }

  /** The key at fault and what is wrong with it. */
  public static String describe(JsonMappingException e) {
    String key =
        e.getPath().stream()
            .map(step -> step.getFieldName() == null ? "" + step.getIndex() : step.getFieldName())
            .collect(joining("."));
    String problem;
    if (e instanceof UnrecognizedPropertyException) {
      problem = "unknown key";
    } else if (e.getOriginalMessage().startsWith("Missing ")) {
      problem = "is missing";
    } else if (e.getCause() instanceof InputCoercionException) {
      problem = "is out of range";
    } else if (e instanceof MismatchedInputException wrong && expected(wrong) != null) {
      problem = "must be " + expected(wrong);
    } else if (e instanceof InvalidFormatException invalid) {
      problem = "'" + invalid.getValue() + "' is not allowed here";
    } else if (e.getCause() instanceof RuntimeException cause) {
      problem = String.valueOf(cause.getMessage());
    } else {
      problem = "has the wrong type";
    }
    return key.isEmpty() ? problem : key + ": " + problem;
  }

  private static @Nullable String expected(MismatchedInputException e) {
    Class<?> type = e.getTargetType();
    return type == null ? null : TYPES.get(MethodType.methodType(type).unwrap().returnType());
  }

  private static Path folderOf(Path file) {
    return file.toAbsolutePath().resolveSibling(".").normalize();
  }

  private static TomlMapper mapper(Path file) {
    Path folder = folderOf(file);
    SimpleModule paths = new SimpleModule();
    paths.addSerializer(
        Path.class,
        new JsonSerializer<Path>() {
          @Override
          public void serialize(Path path, JsonGenerator out, SerializerProvider provider)
              throws IOException {
            out.writeString(folder.relativize(folder.resolve(path).normalize()).toString());
          }
        });
    paths.addDeserializer(
        Path.class,
        new JsonDeserializer<Path>() {
          @Override
          public Path deserialize(JsonParser in, DeserializationContext context)
              throws IOException {
            String path = context.readValue(in, String.class);
            if (path.isBlank()) {
              throw new IllegalArgumentException("must not be empty");
            }
            return folder.resolve(path).normalize();
          }
        });
    JsonSetter.Value absentIsEmpty = JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY);
    return strict(TomlMapper.builder())
        .addModule(paths)
        .defaultPropertyInclusion(
            JsonInclude.Value.construct(JsonInclude.Include.NON_EMPTY, JsonInclude.Include.ALWAYS))
        .withConfigOverride(List.class, override -> override.setSetterInfo(absentIsEmpty))
        .withConfigOverride(Map.class, override -> override.setSetterInfo(absentIsEmpty))
        .build();
  }
}
