package org.keelrow.cli.network;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.cli.text.Failure;
import org.keelrow.protocol.chain.Issuer;
import org.keelrow.protocol.chain.NamedIssuer;
import picocli.CommandLine.Option;

/** The issuers that a genesis or an upgrade names. */
final class IssuerOption {
  @Option(
      names = "--issuer",
      paramLabel = "NAME=M:SIGNERS",
      description =
          "A party that may issue and redeem money when M of these parties sign, such as bank=2:ann,bob,cy. An upgrade also takes NAME=retired")
  private List<String> given = new ArrayList<>();

  List<NamedIssuer> named() {
    if (given.size() > Issuer.MAX_COUNT) {
      throw Failure.usage("A ledger has at most 32 issuers.");
    }
    return given.stream().map(NamedIssuer::parse).toList();
  }
}
