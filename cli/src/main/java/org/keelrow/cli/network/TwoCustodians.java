package org.keelrow.cli.network;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.Custodian;
import org.keelrow.deploy.CustodyFile;
import picocli.CommandLine.Option;

/** The two custodians who are at this machine. */
final class TwoCustodians {
  @Option(
      names = "--custodian",
      paramLabel = "KEY",
      description = "A custodian's key file. Give it twice, once for each of two")
  private List<Path> keys = new ArrayList<>();

  @Option(
      names = "--custodian-passphrase-file",
      paramLabel = "FILE",
      description = "Their passphrases, in the same order. Default: it asks each")
  private List<Path> passphrases = new ArrayList<>();

  boolean areGiven() {
    return !keys.isEmpty() || !passphrases.isEmpty();
  }

  /** Asks for no passphrase unless they are two of these three. */
  List<Custodian> unlock(List<Custodian.Card> three) {
    List<Custodian.Card> cards = keys.stream().map(Custodian::cardIn).toList();
    CustodyFile.requireTwoOf(three, cards);
    if (passphrases.isEmpty() ? Passphrases.terminal().isEmpty() : passphrases.size() != 2) {
      throw Failure.usage(
          "Give --custodian-passphrase-file for each of the two, or run this at a terminal.");
    }
    List<Custodian> two = new ArrayList<>();
    for (int n = 0; n < keys.size(); n++) {
      Path file = passphrases.isEmpty() ? null : passphrases.get(n);
      String whose = cards.get(n).name() + "'s";
      two.add(Custodian.unlock(keys.get(n), () -> Passphrases.existing(file, whose)));
    }
    return two;
  }
}
