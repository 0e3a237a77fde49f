package org.keelrow.cli.network;

import java.io.FileInputStream;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceConfigurationError;
import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Screen;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Invitation;
import org.keelrow.ledger.client.GenesisFile;
import org.keelrow.ledger.proof.Verification;
import org.keelrow.ledger.proof.Witness;
import org.keelrow.ledger.proof.WrongExport;
import org.keelrow.ledger.seen.SeenBlocks;
import org.keelrow.ledger.seen.SeenRun;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig;
import org.keelrow.rules.StandardRules;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code keelrow ledger verify}. */
@Command(
    name = "verify",
    description = "Replay an export with no network, and check every signature and rule in it",
    footer = {
      "%n'verify' uses no network, and needs as much heap as a replica. An export holds"
          + " every lease that had finished before its first block, and 'verify' keeps those"
          + " in the temporary folder. It exits with 1, and names the first block that is"
          + " wrong, unless all of these hold:",
      "%n- A majority of the replicas that you know has signed the last block, and the"
          + " state that the export starts from. A majority of those that this machine knew"
          + " before replicas were admitted, removed or replaced will also do, if one of the signers"
          + " still has a seat.",
      "%n- Every signature of a sender, a party or a replica is good, and the ledger's"
          + " rules give each block's results and hash again.",
      "%n- The blocks are those that this machine's nodes were shown, with the same"
          + " statuses. To compare with another node, give its folder 'blocks-seen' with"
          + " '--seen'.",
      "%nOnly the last check catches replicas that together rewrite history within the"
          + " rules, as by leaving a transfer out. A node notes each block that shows it a"
          + " status and every 32nd of the others, in 80 bytes each. If it did not note the"
          + " first wrong block, 'verify' gives a range.",
      "%nAn export does not prove that the ledger took all that it was sent, or that a"
          + " block's time was true. Unless it starts from the genesis, its first state and"
          + " queue rest on the signers' word. With no folder or invitation, only the file"
          + " says who the replicas are. To check an old export after all of its signers have been"
          + " replaced, keep an invitation with it."
    })
public final class VerifyCommand implements Runnable {
  @Parameters(paramLabel = "FILE", description = "What 'keelrow ledger export' wrote")
  private Path file;

  @Option(
      names = "--seen",
      paramLabel = "DIR",
      description =
          "A node's folder blocks-seen, to compare it with. Default: those of this machine's nodes")
  private List<Path> seen = new ArrayList<>();

  @Option(
      names = "--rules",
      paramLabel = "DIR",
      description =
          "The jars of the ledger's added kinds of contract, without which it exits with 2. Default: this machine's folder rules")
  private @Nullable Path rules;

  @Mixin private NetworkOptions options;
  @Mixin private Screen screen;

  @Override
  public void run() {
    List<Witness> witnesses = new ArrayList<>();
    try (var export = new FileInputStream(file.toFile());
        var jars = new URLClassLoader(jars(), StandardRules.class.getClassLoader())) {
      addWitnesses(witnesses);
      Verification.Report report =
          Verification.of(export, trust(), StandardRules.foundBy(jars), witnesses);
      show(report);
      witnesses.forEach(this::show);
    } catch (IOException e) {
      throw Failure.refused("Cannot read " + e.getMessage() + ".");
    } catch (ServiceConfigurationError | LinkageError e) {
      throw Failure.usage("Cannot load the added rules: " + e.getMessage() + ".");
    } catch (WrongExport wrong) {
      if (wrong.hasUnknownRules()) {
        throw Failure.usage(
            file
                + " is not checked. "
                + wrong.getMessage()
                + " Give the folder of their jars with --rules.");
      }
      throw Failure.refused(file + " does not verify. " + wrong.getMessage());
    } finally {
      witnesses.forEach(Witness::close);
    }
    if (!seen.isEmpty() && witnesses.stream().anyMatch(each -> each.confirmedThrough() == 0)) {
      throw Failure.refused(
          "It could not be compared. Export more blocks, from a time when that node ran.");
    }
  }

  private URL[] jars() {
    Path folder = rules != null ? rules : options.addedRules().orElse(null);
    List<URL> found = new ArrayList<>();
    if (folder != null) {
      try (var jars = Files.newDirectoryStream(folder, "*.jar")) {
        for (Path jar : jars) {
          found.add(jar.toUri().toURL());
        }
      } catch (IOException e) {
        throw Failure.usage(folder + " is not a folder that can be read.");
      }
    }
    return found.toArray(URL[]::new);
  }

  private Verification.@Nullable Trust trust() {
    if (!options.areGiven()) {
      return null;
    }
    Invitation network = options.network();
    return new Verification.Trust(
        GenesisFile.read(network.genesis()).network().id(),
        network.ledger().stream().map(Endpoint::fingerprint).toList(),
        options.earlierReplicas());
  }

  private void addWitnesses(List<Witness> witnesses) throws IOException {
    for (Path folder : seen) {
      if (!Files.isDirectory(folder) || SeenRun.filesIn(folder).isEmpty()) {
        throw Failure.refused(folder + " is not a node's folder blocks-seen, or is empty.");
      }
      witnesses.add(new Witness("the node of " + folder, folder));
    }
    for (ProcessConfig node : seen.isEmpty() ? options.nodes() : List.<ProcessConfig>of()) {
      if (Files.isDirectory(SeenBlocks.folderOf(node))) {
        witnesses.add(new Witness("the node " + node.name(), SeenBlocks.folderOf(node)));
      }
    }
  }

  private void show(Verification.Report report) {
    screen.say(
        "Blocks %d to %d follow the rules, and all their signatures are good. They have %s."
            .formatted(
                report.first(), report.last(), Words.count(report.submissions(), "submission")));
    Table facts =
        Table.facts()
            .row("Network", report.trust().network())
            .row(
                "Starts from",
                report.first() == 1 ? "the genesis" : "a state that its signers kept")
            .row("Last block's hash", report.hash())
            .row(
                "Signed by",
                report.signers().size()
                    + " of "
                    + Words.count(report.trust().replicas().size(), "replica"));
    report.signers().forEach(signer -> facts.row("  Replica", signer));
    screen.show(facts);
    if (!options.areGiven()) {
      screen.say(
          "Only the file says that these are the network and its replicas. To check that, give"
              + " --dir or --invitation.");
    }
  }

  private void show(Witness witness) {
    witness
        .damaged()
        .forEach(each -> screen.note(each + " is damaged, so not all of it was compared."));
    screen.say(
        witness.confirmedThrough() == 0
            ? "It has no block that %s noted.".formatted(witness.name())
            : "It is the history that %s saw, up to block %d."
                .formatted(witness.name(), witness.confirmedThrough()));
  }
}
