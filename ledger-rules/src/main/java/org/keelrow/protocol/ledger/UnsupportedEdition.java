package org.keelrow.protocol.ledger;

import org.keelrow.protocol.chain.Edition;

/** The ledger follows rules that this program lacks, so its replica must stop. */
public final class UnsupportedEdition extends RuntimeException {
  UnsupportedEdition(Edition inForce, Edition supported) {
    super(
        "the ledger follows "
            + inForce
            + ", and this program has only "
            + supported
            + "; run the release and the contract rules that the other replicas have");
  }
}
