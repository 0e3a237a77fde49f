package org.keelrow.deploy;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.keelrow.net.PlainFiles;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Signature;

/**
 * A treasury's transfers, one a line, in a file beside its own. Each was signed here, or shown by
 * the ledger. A signed one proves no payment, since another copy's may have taken its number.
 */
record SignedPayments(Path file) {
  /** The expiry that marks a transfer which the ledger has shown. No signed one has it. */
  private static final long SHOWN = 0;

  static SignedPayments of(Treasury treasury) {
    return new SignedPayments(Path.of(treasury.file() + ".payments"));
  }

  /** Oldest first. */
  List<Tx> all() {
    List<Tx> all = new ArrayList<>();
    for (String line :
        Files.exists(file) ? PlainFiles.read(file).lines().toList() : List.<String>of()) {
      try {
        if (In.decode(Base64.getDecoder().decode(line), Submission::read) instanceof Tx tx
            && tx.items().getFirst() instanceof Item.Transfer) {
          all.add(tx);
          continue;
        }
      } catch (IllegalArgumentException | Malformed _) {
        // It is refused below.
      }
      throw new DeployException(
          file + " is damaged. Move it away, and see 'keelrow treasury show' before you pay.");
    }
    return all;
  }

  /** Returns once a power cut cannot undo it. */
  void add(Tx signed) {
    List<Tx> all = all();
    all.add(signed);
    write(all);
  }

  /** The payments that the ledger has shown to this copy. */
  List<Item.Transfer> remembered() {
    return all().stream()
        .filter(tx -> tx.expiry() == SHOWN)
        .map(SignedPayments::transferIn)
        .toList();
  }

  /** Keeps all that is known, in place of whatever was signed under the same numbers. */
  void remember(int account, PaymentHistory history) {
    var none = new Signature(new byte[64]);
    write(
        Stream.concat(
                history.known().stream().map(one -> new Tx(account, SHOWN, List.of(one), none)),
                all().stream().filter(tx -> !history.knows(transferIn(tx).sequence())))
            .toList());
  }

  private void write(List<Tx> all) {
    PlainFiles.write(
        file,
        all.stream()
            .map(tx -> Base64.getEncoder().encodeToString(tx.encode()) + "\n")
            .collect(Collectors.joining())
            .getBytes(UTF_8));
  }

  static Item.Transfer transferIn(Tx tx) {
    return (Item.Transfer) tx.items().getFirst();
  }
}
