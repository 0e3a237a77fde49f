package org.keelrow.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.cli.text.Output;
import org.keelrow.cli.text.Table;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;
import org.keelrow.net.Address;
import org.keelrow.net.EncryptedText;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.Version;

class WithoutANetworkTest {
  @TempDir Path folder;

  @Test
  void helpListsEveryCommandByWhoUsesIt() {
    assertThat(Outcome.of("--help").done())
        .containsSubsequence(
            "demo", "For desks", "  contract ", "For operators", "  plan ", "drill", "Exit codes")
        .contains(Keelrow.commandLine().getSubcommands().keySet());
  }

  @Test
  void wrongValuesAreNamed() {
    assertThat(Outcome.of("transfer miller 12,50").failed(2)).contains("'12,50' is not a number");
    assertThat(Outcome.of("hub offer --rate 0.08").failed(2)).contains("not a percentage");
    assertThat(Outcome.of("hub offer --rate 0.08%").failed(2)).contains("--unusual-rate");
    assertThat(Outcome.of("hub offer --rate 82.5%").failed(2)).contains("--unusual-rate");
    assertThat(Outcome.of("hub offer --rate 825%").failed(2)).contains("over 100%");
    assertThat(Outcome.of("policy --max-rate 825%").failed(2)).contains("over 100%");
    assertThat(Outcome.of("lease list --due-in 5").failed(2)).contains("not a time");
    assertThat(Outcome.of("contract setle").failed(2)).contains("Did you mean", "settle");
    assertThat(Outcome.of("money --dir " + folder).failed(1)).contains("keelrow up");
  }

  @Test
  void fixingsAreRefusedByLineAndColumn() throws IOException {
    Path file = folder.resolve("fixings.csv");
    Files.writeString(
        file,
        "index,date,value\nC5,03/04/2027,24\nC5,2027-03-05,\"1,250\"\nC5,2027-03-08,1\nC5,2027-03-08,2\n");
    assertThat(Outcome.of("fixings post --unit tonne " + file).failed(1))
        .contains(
            "line 2, date: '03/04/2027' is ambiguous",
            "line 3, value: '1,250' is ambiguous",
            "line 5: a second, different value");

    Files.writeString(file, "index,date,value\nC5,03/04/2027,\"1,250\"\n");
    String stated = "--decimal-mark comma --date-order day-first ";
    assertThat(Outcome.of("fixings post --dry-run --unit tonne " + stated + file).done())
        .containsPattern("C5 +2027-04-03 +tonne +\\$1,250.00");

    Files.writeString(file, "Index;Date;Value\r\nC5;24.03.2027;24,55\r\n");
    assertThat(Outcome.of("fixings post " + file).failed(2)).contains("no unit");
    assertThat(Outcome.of("fixings post --dry-run --unit tonne " + file).done())
        .containsPattern("C5 +2027-03-24 +tonne +\\$24,550.00");

    Files.writeString(file, "index,date,value\nC5,2027-03-26,Holiday\n");
    assertThat(Outcome.of("fixings post --dry-run " + file).done())
        .containsPattern("C5 +2027-03-26 +holiday");
  }

  @Test
  void neverWritesOverOrDeletesWhatItDidNotMake() throws IOException {
    Path hosts = Files.writeString(folder.resolve("hosts"), "a\nb\nc # a comment\nd 8 32\n");
    assertThat(Outcome.of("up --new --dir " + folder).failed(1)).contains("is not empty");

    String plan = "plan " + hosts + " --hubs 2 --traders 4 --out " + folder.resolve("net");
    Outcome.of(plan).done();
    assertThat(Outcome.of(plan).failed(1)).contains("already holds a network");
    assertThat(Outcome.of("down --delete --dir " + folder.resolve("net/a")).failed(1))
        .contains("real money");
    assertThat(folder.resolve("net/a/hubs-0/party.keys")).exists();
  }

  @Test
  void aMistypedFolderIsNotMadeIntoANetwork() {
    assertThat(Outcome.of("up --dir " + folder.resolve("kelrow")).failed(1)).contains("--new");
    assertThat(folder).isEmptyDirectory();
  }

  @Test
  void keysAreEncryptedAndComeBackOnlyWithTheirPassphrase() throws IOException {
    Path hosts = Files.writeString(folder.resolve("hosts"), "a\nb\nc\nd\n");
    Outcome.of("plan " + hosts + " --hubs 2 --traders 4 --out " + folder.resolve("net")).done();
    Path keys = folder.resolve("net/a/hubs-0/party.keys");
    String clear = Files.readString(keys);
    Path passphrase = Files.writeString(folder.resolve("passphrase"), "short");
    String with = " hubs-0 --dir " + folder.resolve("net/a") + " --passphrase-file " + passphrase;
    assertThat(Outcome.of("keys encrypt" + with).failed(1)).contains("12 characters");

    Files.writeString(passphrase, "a long enough passphrase\r\n");
    Outcome.of("keys encrypt" + with).done();
    assertThat(keys).content().doesNotContain(clear.substring(0, 16));
    assertThatThrownBy(() -> EncryptedText.read(keys, null)).hasMessageContaining("is encrypted");

    Files.writeString(passphrase, "another long passphrase");
    assertThat(Outcome.of("keys decrypt" + with).failed(1)).contains("another passphrase");
    Files.writeString(passphrase, "a long enough passphrase");
    Outcome.of("keys decrypt" + with).done();
    assertThat(keys).hasContent(clear);
  }

  @Test
  void keysAreNotEncryptedInAWayThatWouldFailLater() throws IOException {
    Path hosts = Files.writeString(folder.resolve("hosts"), "a\nb\nc\nd\n");
    String plan = " --hubs 1 --traders 4 --traders-per-process 1 --out " + folder.resolve("net");
    Outcome.of("plan " + hosts + plan).done();
    Path passphrase = Files.writeString(folder.resolve("passphrase"), "a long enough passphrase");
    String with = " --dir " + folder.resolve("net/a") + " --passphrase-file " + passphrase;

    Path twin = Files.createLink(folder.resolve("twin"), folder.resolve("net/a/hubs-0/party.keys"));
    assertThat(Outcome.of("keys encrypt hubs-0" + with).failed(1)).contains("hard links");
    Files.delete(twin);
    Outcome.of("keys encrypt hubs-0" + with).done();
    Files.writeString(passphrase, "another long passphrase");
    assertThat(Outcome.of("keys encrypt traders-3" + with).failed(1))
        .contains("hubs-0", "another passphrase");
  }

  @Test
  void aRepeatedReplacementOfAKeeperPrintsItsLinesAgain() throws IOException {
    Path hosts = Files.writeString(folder.resolve("hosts"), "a\nb\nc\nd\n");
    Outcome.of("plan " + hosts + " --hubs 2 --traders 4 --out " + folder.resolve("net")).done();
    Site site = new Site(folder.resolve("net/a"));
    Endpoint old = site.home("hubs-0").config().keepers().getFirst();
    String replace =
        "keeper replace %s@%s %s@e:7400 --dir %s"
            .formatted(old.fingerprint(), old.address(), "ab".repeat(32), site.folder());
    String proof = "\\+\\S+";
    String first = Outcome.of(replace).done().replaceAll(proof, "+PROOF");
    assertThat(Outcome.of(replace).done().replaceAll(proof, "+PROOF"))
        .contains("+PROOF")
        .endsWith(first.substring(first.indexOf("For hubs-0")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aNewKeeperTakesOverTheQuotasOfTheOneThatItReplaces(boolean onItsMachine) throws IOException {
    Path hosts = Files.writeString(folder.resolve("hosts"), "a\nb\nc\nd\n");
    Outcome.of("plan " + hosts + " --hubs 2 --traders 4 --out " + folder.resolve("net")).done();
    Site site = new Site(folder.resolve("net/a"));
    Site other = new Site(folder.resolve("net/b"));
    Home old =
        site.homes().stream().filter(home -> !home.config().serves().isEmpty()).findFirst().get();
    Served node = old.config().serves().getLast();
    String table = "fingerprint = '" + node.fingerprint() + "'";
    String config = Files.readString(old.configFile());
    assertThat(config).containsOnlyOnce(table);
    Files.writeString(old.configFile(), config.replace(table, table + ", quota_mb = 64"));
    Site target = onItsMachine ? site : other;
    String add = "keeper add fresh --listen e:7400 --dir " + target.folder();
    String card = Outcome.of(add).done().strip();
    Endpoint was = old.endpoint();
    String replace =
        "keeper replace %s@%s %s --dir ".formatted(was.fingerprint(), was.address(), card);

    for (String host : List.of("b", "c", "d", "a", "a")) {
      String told = Outcome.of(replace + folder.resolve("net/" + host)).done();
      for (String line : told.lines().map(String::strip).toList()) {
        if (line.startsWith("keelrow keeper ")) {
          Outcome.of(line.substring("keelrow ".length()) + " --dir " + target.folder()).done();
        }
      }
    }

    assertThat(target.home("fresh").config().serves())
        .filteredOn(served -> served.quotaMb() != null)
        .extracting(Served::fingerprint, Served::quotaMb)
        .containsExactly(tuple(node.fingerprint(), 64));
    assertThat(other.homes())
        .filteredOn(home -> !home.name().equals("fresh"))
        .flatMap(home -> home.config().serves())
        .allMatch(served -> served.quotaMb() == null);
  }

  @Test
  void theCardsOfNodesAndReplicasThatListenOnEveryAddressNameTheAddressToDial() throws IOException {
    Path hosts = Files.writeString(folder.resolve("hosts"), "a\nb\nc\nd\n");
    Outcome.of("plan " + hosts + " --hubs 2 --traders 4 --out " + folder.resolve("net")).done();
    for (String host : List.of("a", "b", "c", "d")) {
      Site site = new Site(folder.resolve("net/" + host));
      String cards = "cards --dir " + site.folder();
      String before = Outcome.of(cards).done();
      for (Home home : site.homes()) {
        if (home.config().role() == Role.KEEPER) {
          continue;
        }
        Address listen = home.config().listen();
        String config =
            Files.readString(home.configFile())
                .replace("listen = '" + listen, "listen = '0.0.0.0:" + listen.port());
        Files.writeString(
            home.configFile(),
            config.replace("node.api =", "node.address = '%s'\nnode.api =".formatted(listen)));
        assertThat(home.config().listen().host()).isEqualTo("0.0.0.0");
      }
      assertThat(Outcome.of(cards).done()).isEqualTo(before);
    }
  }

  @Test
  void itSaysItsVersion() {
    assertThat(Outcome.of("--version").done())
        .isEqualToIgnoringNewLines("keelrow " + Version.CURRENT);
  }

  @Test
  void aListOfHostsFromAWindowsEditorIsRead() throws IOException {
    Path hosts = Files.writeString(folder.resolve("hosts"), "\uFEFFa\r\nb\r\nc\r\nd 8 32\r\n");
    Outcome.of("plan " + hosts + " --hubs 2 --traders 4 --out " + folder.resolve("net")).done();
    assertThat(folder.resolve("net/a/genesis.bin")).exists();
  }

  @Test
  void aFileThatCannotBeWrittenToItsEndFailsTheCommand() throws IOException {
    OutputStream full = OutputStream.nullOutputStream();
    full.close();
    Output output = new Output(new PrintStream(full));
    assertThatThrownBy(() -> output.copy(new ByteArrayInputStream(new byte[1])))
        .hasMessageContaining("could not be written");
  }

  @Test
  void anotherPartysTextCannotDriveTheTerminal() {
    assertThat(Table.facts().row("Reference", "a\u001b[2J\nb").lines())
        .containsExactly("Reference  a?[2J?b");
  }
}
