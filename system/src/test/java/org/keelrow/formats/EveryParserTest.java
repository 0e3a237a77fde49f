package org.keelrow.formats;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.keelrow.api.sheet.Layout;
import org.keelrow.api.sheet.Lots;
import org.keelrow.api.sheet.Notation;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.sheet.Row;
import org.keelrow.api.sheet.Sheet;
import org.keelrow.api.sheet.SheetException;
import org.keelrow.api.sheet.Units;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Request;
import org.keelrow.check.record.Entry;
import org.keelrow.check.record.RecordFile;
import org.keelrow.cli.network.Cards;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Times;
import org.keelrow.deploy.DeployException;
import org.keelrow.deploy.Invitation;
import org.keelrow.deploy.Machine;
import org.keelrow.deploy.Registration;
import org.keelrow.deploy.Resources;
import org.keelrow.drill.scenario.ScenarioException;
import org.keelrow.drill.scenario.ScenarioFile;
import org.keelrow.net.Address;
import org.keelrow.net.ConfigException;
import org.keelrow.net.Identity;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.TomlFiles;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import picocli.CommandLine.TypeConversionException;

/** Every parser of text takes damaged input, or refuses it with its own exception and a reason. */
class EveryParserTest {
  private static final String HEX = "0123456789abcdef".repeat(4);
  private static final String BLOTTER =
      """
      Trades;;;;
      date;month;lots;unit;price
      2026-03-02;Apr-26;5;day;"1.250,50"
      31/03/2026;2026-04;1 000;mt;$12,5
      2 Mar 2026;April 2026;7;FEU;900
      """;

  private static final String CONFIG =
      """
      format = 1
      role = "keeper"
      name = "keeper-0"
      listen = "host-1:7400"
      identity = "identity.pem"
      genesis = "../genesis.bin"
      data = "data"
      threads = 2
      ledger = [{address = "host-2:7400", fingerprint = "HEX"}]
      [[serves]]
      fingerprint = "HEX"
      keepers = [{address = "host-3:7400", fingerprint = "HEX"}]
      """
          .replace("HEX", HEX);

  record Parser(String sample, Consumer<String> parse, Class<?> refusal) {}

  static Stream<Named<Parser>> parsers() throws IOException {
    Object registration = registration();
    return Stream.of(
        parser("hash", HEX, Hash::parse, Malformed.class),
        parser("card", HEX + "@host-1:7400", Cards::parse, IllegalArgumentException.class),
        parser(
            "machine",
            "host-1:7400 8 32",
            line -> Machine.parse(line, 1, 4),
            IllegalArgumentException.class),
        parser("address", "host-1:7400", Address::parse, IllegalArgumentException.class),
        parser("dollars", "$1,250.50", Dollars::parse, TypeConversionException.class),
        parser("percent", "8.25%", Percent::parse, TypeConversionException.class),
        parser("span", "48h", Times::parseSpan, TypeConversionException.class),
        parser("registration", registration.toString(), Registration::parse, DeployException.class),
        parser("sheet", BLOTTER, text -> readSheet(text.getBytes(UTF_8)), SheetException.class),
        parser(
            "scenario of faults",
            scenario("storm"),
            text -> ScenarioFile.parse(text, "", 1),
            ScenarioException.class),
        parser(
            "scenario of phases",
            scenario("life"),
            text -> ScenarioFile.parse(text, "", 1),
            ScenarioException.class));
  }

  @ParameterizedTest
  @MethodSource("parsers")
  void damagedTextIsTakenOrRefused(Parser parser) {
    fuzz(parser);
  }

  @Test
  void aDamagedConfigIsTakenOrRefused(@TempDir Path folder) {
    Path file = folder.resolve("config.toml");
    fuzz(new Parser(CONFIG, text -> ProcessConfig.read(write(file, text)), ConfigException.class));
  }

  @Test
  void aDamagedIdentityIsTakenOrRefused(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("identity.pem");
    Identity.generate().write(file);
    String whole = Files.readString(file);
    fuzz(new Parser(whole, text -> Identity.read(write(file, text)), ConfigException.class));
    // Its text is mostly Base64, so the bytes under that are damaged too.
    String[] parts = whole.split("\n?-----.*-----\n");
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 2000; i++) {
      String part = parts[1 + 2 * (i % 2)];
      byte[] mutant = Mutants.of(Base64.getMimeDecoder().decode(part), random);
      try {
        Identity.read(write(file, whole.replace(part, Base64.getEncoder().encodeToString(mutant))));
      } catch (ConfigException expected) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 1999);
  }

  @Test
  void damagedSettingsAndInvitationsAreTakenOrRefused(@TempDir Path folder) {
    Path jvm = folder.resolve("jvm.toml");
    fuzz(
        new Parser(
            "format = 1\nthreads = 2\nheapMb = 512\nflags = [\"-Xss1m\"]\n",
            text -> TomlFiles.read(write(jvm, text), Resources.class),
            ConfigException.class));
    String invitation =
        "format = 1\ngenesis = \"genesis.bin\"\nledger = [{address = \"host-2:7400\", fingerprint = \""
            + HEX
            + "\"}]\n";
    fuzz(
        new Parser(
            invitation,
            text -> {
              write(folder.resolve("invitation.toml"), text);
              Invitation.read(folder);
            },
            ConfigException.class));
  }

  @Test
  void aDamagedRecordOfTheCheckIsTakenOrRefused(@TempDir Path folder) throws IOException {
    Path file = folder.resolve("record.gz");
    try (RecordFile record = new RecordFile(file)) {
      record.note(Entry.FAULT, "a hub is killed");
      Request request =
          Request.newBuilder().setParty("desk").setRequestId("r1").setAgeMs(5).build();
      record.add(new Entry("Execute", 1, 2, request, null, "UNAVAILABLE: down"));
    }
    assertThat(RecordFile.read(file).getLast().query()).isInstanceOf(Request.class);
    byte[] zipped = Files.readAllBytes(file);
    String lines =
        new String(new GZIPInputStream(new ByteArrayInputStream(zipped)).readAllBytes(), UTF_8);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 2000; i++) {
      Files.write(file, i % 4 == 0 ? Mutants.of(zipped, random) : zip(Mutants.of(lines, random)));
      try {
        RecordFile.read(file);
      } catch (IOException expected) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 1999);
  }

  @Test
  void aSheetInAnyEncodingIsTakenOrRefusedWhateverItsBytes() {
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 3000; i++) {
      try {
        readSheet(Mutants.of(BLOTTER.getBytes(i % 2 == 0 ? UTF_8 : UTF_16), random));
      } catch (SheetException expected) {
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 2999);
  }

  private static void fuzz(Parser parser) {
    parser.parse.accept(parser.sample);
    SplittableRandom random = new SplittableRandom(1);
    int refused = 0;
    for (int i = 0; i < 1000; i++) {
      String mutant = Mutants.of(parser.sample, random);
      try {
        parser.parse.accept(mutant);
      } catch (RuntimeException thrown) {
        if (thrown.getClass() != parser.refusal) {
          throw new AssertionError("parsing " + mutant, thrown);
        }
        assertThat(thrown).message().isNotBlank();
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  private static void readSheet(byte[] file) {
    List<String> columns = List.of("date", "month", "lots", "unit", "price");
    var layout = new Layout(Layout.Kind.TRADES, columns, List.of(), List.of("lots", "price"));
    for (Row row : Sheet.read(file, layout, Notation.UNSTATED)) {
      row.date("date", LocalDate.of(2027, 1, 9));
      row.read("month", Period::read);
      Lots.of(row.read("lots", row::size), Forward.Unit.DAY);
      row.read("unit", Units::read);
      row.cents("price", 1000);
    }
  }

  private static byte[] zip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static Object registration() {
    return new RandomValues(new SplittableRandom(1)).of(Registration.class);
  }

  private static String scenario(String name) throws IOException {
    return Files.readString(Path.of("../scenarios", name + ".toml")).replaceAll("#.*", "");
  }

  private static Path write(Path file, String text) {
    try {
      return Files.writeString(file, text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Named<Parser> parser(
      String name, String sample, Consumer<String> parse, Class<?> refusal) {
    return Named.of(name, new Parser(sample, parse, refusal));
  }
}
