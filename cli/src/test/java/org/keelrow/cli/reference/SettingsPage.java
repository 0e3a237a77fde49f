package org.keelrow.cli.reference;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy;
import com.sun.source.tree.ClassTree;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.keelrow.deploy.Resources;
import org.keelrow.keeper.admission.OfferSettings;
import org.keelrow.net.Address;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.ProcessConfig;
import org.keelrow.protocol.command.Policy;

/** The reference for settings, from the records that hold them and their Javadoc. */
public final class SettingsPage {
  private static final Set<Class<?>> TEXTS = Set.of(Address.class, Fingerprint.class);
  private static final Pattern PARAM = Pattern.compile("(?s)@param (\\w+) (.*?)(?=@param|\\z)");

  private final Page page =
      new Page(
          """
          # Settings

          Each process has these TOML files in [its folder](../operator.md#a-machines-folder), and `keelrow` writes them for you. A file is UTF-8, and
          starts with `format = 1`. Paths are relative to it, and addresses are `HOST:PORT`. An unknown key is an error, and so is a value of another
          type, such as `0.12` or `"12"` for a whole number. `[]` marks a list.
          """);

  private SettingsPage() {}

  public static String text() throws IOException, ReflectiveOperationException {
    var settings = new SettingsPage();
    settings.addFile("config.toml", ProcessConfig.class);
    settings.addPolicy();
    settings.addFile("jvm.toml", Resources.class);
    settings.addFile("offer.toml", OfferSettings.class);
    return settings.page.text();
  }

  private void addFile(String name, Class<?> type) throws IOException {
    page.paragraph("## " + name);
    page.table("key", "meaning");
    addKeys("", type);
  }

  private void addKeys(String prefix, Class<?> type) throws IOException {
    for (RecordComponent field : type.getRecordComponents()) {
      JsonProperty json = field.getAccessor().getAnnotation(JsonProperty.class);
      String key =
          prefix + (json == null || json.value().isEmpty() ? field.getName() : json.value());
      Class<?> inner = field.getType();
      if (inner != Map.class && field.getGenericType() instanceof ParameterizedType list) {
        inner = (Class<?>) list.getActualTypeArguments()[0];
        key += "[]";
      }
      page.row(
          Page.code(key) + (json != null && json.required() ? " (required)" : ""), meaning(field));
      if (inner.isRecord() && !TEXTS.contains(inner)) {
        addKeys(key + ".", inner);
      }
    }
  }

  private void addPolicy() throws IOException, ReflectiveOperationException {
    page.paragraph("## node.policy");
    page.paragraph(
        "This table of `config.toml` holds until a party saves a policy of its own. Money is in"
            + " cents, rates are in parts per million, and parties are account numbers.");
    page.table("key", "default", "meaning");
    for (RecordComponent part : Policy.class.getRecordComponents()) {
      Object defaults = part.getAccessor().invoke(Policy.DEFAULT);
      if (defaults == null) {
        continue; // No config can set it.
      }
      for (RecordComponent field : part.getType().getRecordComponents()) {
        String key = new SnakeCaseStrategy().translate(part.getName() + "." + field.getName());
        page.row(Page.code(key), Page.code(field.getAccessor().invoke(defaults)), meaning(field));
      }
    }
  }

  private static String meaning(RecordComponent field) throws IOException {
    Class<?> type = field.getDeclaringRecord();
    Map<String, String> params = new HashMap<>();
    Sources.scan(
        Sources.of(type),
        new TreePathScanner<>() {
          @Override
          public Void visitClass(ClassTree tree, Trees trees) {
            if (tree.getSimpleName().contentEquals(type.getSimpleName())) {
              PARAM
                  .matcher(String.valueOf(trees.getDocComment(getCurrentPath())))
                  .results()
                  .forEach(param -> params.put(param.group(1), param.group(2)));
            }
            return super.visitClass(tree, trees);
          }
        });
    String words = params.getOrDefault(field.getName(), "");
    assertThat(words).as("@param %s of %s", field.getName(), type).isNotBlank();
    words = words.replaceAll("\\{@\\w+\\s+([^}]*)}", "`$1`");
    return Character.toUpperCase(words.charAt(0)) + words.substring(1);
  }
}
