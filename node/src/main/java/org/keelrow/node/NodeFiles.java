package org.keelrow.node;

import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Map;
import java.util.Objects;
import org.keelrow.net.ConfigException;
import org.keelrow.net.TomlFiles;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Policy;

/** Reads what a node's config points to. Each mistake is a {@link ConfigException}. */
public final class NodeFiles {
  private static final ObjectMapper TABLES =
      TomlFiles.strict(JsonMapper.builder())
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .build();

  private NodeFiles() {}

  /** A policy as a config's {@code [node.policy]} table. */
  public static Map<String, Object> policyTable(Policy policy) {
    Map<String, Object> table = TABLES.convertValue(policy, new TypeReference<>() {});
    table.values().removeIf(Objects::isNull);
    return table;
  }

  /** {@link Policy#DEFAULT}, with whatever the table sets. */
  public static Policy policy(Map<String, Object> table) {
    try {
      JsonNode policy = TABLES.valueToTree(Policy.DEFAULT);
      table.forEach(
          (part, fields) -> {
            if (!(fields instanceof Map<?, ?> given)) {
              throw new ConfigException("node.policy." + part + ": must be a table");
            }
            if (policy.path(part).isNull()) {
              // It names one party's treasury or tokens, which only the API can check.
              throw new ConfigException("node.policy." + part + ": set it with 'keelrow policy'");
            }
            policy.withObjectProperty(part).setAll(TABLES.<ObjectNode>valueToTree(given));
          });
      // What cannot be read back could be saved but never loaded.
      return In.decode(TABLES.treeToValue(policy, Policy.class).encode(), Policy::read);
    } catch (JsonMappingException e) {
      throw new ConfigException("node.policy." + TomlFiles.describe(e));
    } catch (IOException | IllegalArgumentException | Malformed e) {
      throw new ConfigException("node.policy: " + e.getMessage());
    }
  }
}
