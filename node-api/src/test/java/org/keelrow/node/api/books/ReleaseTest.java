package org.keelrow.node.api.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

class ReleaseTest {
  private static final long MATURITY = 10_000_000;
  private static final Amounts STAKES = new Amounts(100, 200);
  private static final ContractTerms TERMS =
      new ContractTerms(
          0, 2, BalanceRules.NAME, new BalanceTerms(STAKES, MATURITY).toBlob(), Hash.ZERO);

  private final LeaseView older = handedOff(100);
  private final LeaseView newer = handedOff(200);

  @Test
  void thePotOfALeaseThatAMoveMayYetNameIsPromisedNoSoonerThanOnceItIsNamed() {
    assertThat(promised(newer, older)).isEqualTo(promised(newer, newer)).isGreaterThan(MATURITY);
  }

  @Test
  void thePotOfALeaseThatTheContractHasLeftDoesNotWaitForMaturity() {
    assertThat(promised(older, newer)).isLessThan(MATURITY);
  }

  /** The simulator's {@code EndsBackByTest} holds a party to this height. */
  @Test
  void thePotOfASettledContractIsPromisedForWhenAnEndHasItAlone() {
    Margins margins = new Margins(Params.DEFAULT);

    assertThat(Release.ofPot(older, null, null, height -> height, Params.DEFAULT, 300).backBy())
        .isEqualTo(margins.aloneFrom(older.waitsFrom() + margins.patience()));
  }

  private static long promised(LeaseView pot, LeaseView backing) {
    Blob state = new Blob(new byte[0]);
    var contract =
        new ContractView(
            TERMS.address(),
            TERMS,
            Side.FIRST,
            "",
            ContractView.Phase.LIVE,
            new ContractVersion(TERMS.address(), 1, 0, backing.address(), false, 0, state),
            null,
            STAKES,
            List.of(),
            List.of(),
            false,
            null,
            0,
            "",
            0,
            null,
            false,
            Map.of());
    return Release.ofPot(pot, contract, backing, height -> height, Params.DEFAULT, 300).backBy();
  }

  private static LeaseView handedOff(long armBy) {
    var terms = new LeaseTerms(TERMS.address(), List.of(0, 1, 2), List.of(0, 1), STAKES, armBy, 0);
    return new LeaseView(
        terms.address(),
        terms,
        0,
        LeaseView.Stage.ENDED,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        0,
        0,
        STAKES.first(),
        "",
        0,
        armBy,
        "");
  }
}
