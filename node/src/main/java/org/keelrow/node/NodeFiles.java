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
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.keelrow.ledger.wire.Request;
import org.keelrow.net.ConfigException;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.TomlFiles;
import org.keelrow.node.store.RocksCache;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Signer;

/** Reads what a node's config points to. Each mistake is a {@link ConfigException}. */
public final class NodeFiles {
  private static final ObjectMapper TABLES =
      TomlFiles.strict(JsonMapper.builder())
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .build();

  private NodeFiles() {}

  /** Whether a node's data folder holds a state of its log. The node may be running. */
  public static boolean hasRecords(Path data) {
    return RocksCache.holdsALog(data.resolve("records"));
  }

  /** A policy as a config's {@code [node.policy]} table. */
  public static Map<String, Object> policyTable(Policy policy) {
    return TABLES.convertValue(policy, new TypeReference<>() {});
  }

  /** {@link Policy#DEFAULT}, with whatever the table sets. */
  static Policy policy(Map<String, Object> table) {
    try {
      JsonNode policy = TABLES.valueToTree(Policy.DEFAULT);
      table.forEach(
          (part, fields) -> {
            if (!(fields instanceof Map<?, ?> given)) {
              throw new ConfigException("node.policy." + part + ": must be a table");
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

  /** The keys of a keys file, by public key. Blank lines and those after a # are skipped. */
  public static Map<Blob, Signer> signers(Path file) {
    Map<Blob, Signer> signers = new HashMap<>();
    List<String> lines =
        EncryptedText.read(file, EncryptedText.passphraseFile())
            .lines()
            .map(String::strip)
            .toList();
    if (lines.stream().filter(NodeFiles::isKeyLine).count() > Request.Follow.MAX_ACCOUNTS) {
      throw new ConfigException(
          file, "a node has at most 200,000 keys, since its keepers defend no more accounts");
    }
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i);
      if (!isKeyLine(line)) {
        continue;
      }
      if (line.length() != 64 || !line.chars().allMatch(HexFormat::isHexDigit)) {
        throw new ConfigException(file, "line " + (i + 1) + " is not a key of 64 hex digits");
      }
      Signer signer = Ed25519.SCHEME.signer(HexFormat.of().parseHex(line));
      signers.put(signer.publicKey(), signer);
    }
    return signers;
  }

  private static boolean isKeyLine(String line) {
    return !line.isEmpty() && !line.startsWith("#");
  }
}
