package org.keelrow.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.keelrow.deploy.Jvm;
import org.keelrow.deploy.Resources;
import org.keelrow.formats.Kept;
import org.keelrow.net.EncryptedText;

/**
 * Today's processes on whole machines' folders that {@code kept/write-machine} had releases write.
 */
abstract class KeptMachineTestBase extends OnAMachineTestBase {
  private final Map<String, String> moved = new HashMap<>();

  void start(String release) throws Exception {
    Kept.unpack("/machine-" + release + ".zip", folder);
    moveToFreePorts();
    up();
  }

  /** In a process of its own, since the nodes find the passphrase through their environment. */
  void up() throws Exception {
    var up =
        new ProcessBuilder(
            Jvm.command(Resources.LIGHT, Keelrow.class.getName(), "up", "--dir", "" + folder));
    up.environment().put(EncryptedText.PASSPHRASE_VARIABLE, "" + folder.resolve("passphrase"));
    Process process = up.redirectErrorStream(true).start();
    whileItStarts();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  void whileItStarts() throws Exception {}

  /** Only the rows of events. */
  static List<NamedCsvRecord> statement(String csv) {
    return CsvReader.builder().ofNamedCsvRecord(csv).stream()
        .filter(row -> row.getField(0).matches("\\d+") && row.getField(1).matches("\\d+"))
        .toList();
  }

  /** Only the configs change, as when a machine moves. Nodes publish their new addresses. */
  void moveToFreePorts() throws IOException {
    try (var files = Files.walk(folder)) {
      for (Path file : files.filter(one -> one.toString().endsWith(".toml")).toList()) {
        moveToFreePorts(file);
      }
    }
  }

  void moveToFreePorts(Path file) throws IOException {
    Files.writeString(
        file,
        Pattern.compile("127\\.0\\.0\\.1:[1-9]\\d*")
            .matcher(Files.readString(file))
            .replaceAll(old -> moved.computeIfAbsent(old.group(), _ -> ports.next().toString())));
  }
}
