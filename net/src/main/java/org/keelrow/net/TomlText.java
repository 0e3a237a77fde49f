package org.keelrow.net;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Changes one top-level key in valid TOML, and leaves every other line as it was written. */
final class TomlText {
  private static final TomlMapper TOML = new TomlMapper();

  private TomlText() {}

  /**
   * @param statement the key's new lines, with no table header; empty to remove the key
   */
  static String with(String text, String key, String statement) {
    List<String> kept = new ArrayList<>();
    int place = -1;
    int afterLastKey = 0;
    String table = null;
    String pending = "";
    for (String line : text.split("(?<=\n)", -1)) {
      pending += line;
      JsonNode parsed = parsedAlone(pending);
      if (parsed == null) {
        continue; // The value goes on in the next line.
      }
      String name = parsed.isEmpty() ? null : parsed.fieldNames().next();
      if (pending.stripLeading().startsWith("[")) {
        table = name;
      }
      if (name == null || !key.equals(table == null ? name : table)) {
        kept.add(pending.isEmpty() || pending.endsWith("\n") ? pending : pending + "\n");
      } else if (table == null && place < 0) {
        place = kept.size();
      }
      if (name != null && table == null) {
        afterLastKey = kept.size();
      }
      pending = "";
    }
    kept.add(place < 0 ? afterLastKey : place, statement);
    return String.join("", kept);
  }

  private static @Nullable JsonNode parsedAlone(String lines) {
    try {
      return TOML.readTree(lines);
    } catch (JsonProcessingException unfinished) {
      return null;
    }
  }
}
