package org.keelrow.node.api.books;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.api.v1.Lease;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceState;
import org.keelrow.rules.BalanceTerms;

class ViewMappingTest {
  private static final Amounts STAKES = new Amounts(100, 100);
  private static final LeaseTerms TERMS =
      new LeaseTerms(
          Hash.ZERO, List.of(0, 1, 2), List.of(0, 1), new Amounts(100_000_000, 100_000_000), 30, 0);

  @TempDir Path folder;

  @Test
  void anEndedContractIsWorthWhatItPaidWhateverWasSettled() {
    assertThat(valueOfAGainOf50(ContractView.Phase.SETTLED, 0)).isEqualTo(50);
    assertThat(valueOfAGainOf50(ContractView.Phase.ENDED, 150)).isEqualTo(50);
    assertThat(valueOfAGainOf50(ContractView.Phase.ENDED, 100)).isZero();
  }

  @Test
  void interestRunsPastTheDeadlineOnlyIfAnUnfinishedRenewalWasPaidFor() {
    assertThat(interestThrough(200, 0)).isEqualTo(200);
    assertThat(interestThrough(415, 0)).isEqualTo(300);
    assertThat(interestThrough(415, 1)).isEqualTo(415);
  }

  @Test
  void aHandedOffLeaseShowsTheTermThatPaidAndNotARenewalThatCameTooLate() {
    var stood = new LeaseVersion.Active(1, 1, 300, List.of(new LeaseVersion.Loan(0, 50_000)));
    var late = new LeaseVersion.Active(2, 150, 450, List.of(new LeaseVersion.Loan(7, 80_000)));
    Verdict verdict = stood.handedOff(0, 250, TERMS.total(), 2000);
    var status =
        new Status.Lease(
            TERMS.address(),
            TERMS.parties(),
            stood,
            null,
            new Status.Pot(0, 250),
            verdict,
            null,
            0);

    Lease shown = show(new ScriptedHost(folder), late, null, status, verdict);

    assertThat(shown.getTerm()).isEqualTo(1);
    assertThat(shown.getFrom()).isEqualTo(1);
    assertThat(shown.getRatesPpm(0)).isEqualTo(50_000);
    assertThat(shown.getAccrued(0)).isZero();
    assertThat(shown.getInterestThrough()).isEqualTo(250);
  }

  /** For a lease whose term ends at block 300, and whose close pays so much more than that term. */
  private long interestThrough(long closedAt, long moreCents) {
    ScriptedHost host = new ScriptedHost(folder);
    var term = new LeaseVersion.Active(1, 1, 300, List.of(new LeaseVersion.Loan(0, 80_000)));
    long earned =
        term.earnedBy(closedAt, TERMS.total(), host.network().params().blockMs()).getFirst();
    var closed = new LeaseVersion.Closed(0, closedAt, List.of(earned + moreCents));
    return show(host, term, new SignedLease(closed, List.of()), null, closed.verdict())
        .getInterestThrough();
  }

  private static Lease show(
      ScriptedHost host,
      LeaseVersion.Active term,
      @Nullable SignedLease closed,
      Status.@Nullable Lease status,
      Verdict verdict) {
    LeaseView view =
        new LeaseView(
            TERMS.address(),
            TERMS,
            0,
            LeaseView.Stage.ENDED,
            new SignedLease(term, List.of()),
            closed,
            null,
            null,
            null,
            status,
            verdict,
            0,
            0,
            0,
            "",
            0,
            0,
            "");
    return new ViewMapping(host, new Names(host.directory()))
        .show(view, new Release("", 0), 500, false);
  }

  private long valueOfAGainOf50(ContractView.Phase phase, long payout) {
    Blob params = new BalanceTerms(STAKES, 1000).toBlob();
    ContractTerms terms = new ContractTerms(0, 1, BalanceRules.NAME, params, Hash.ZERO);
    Hash address = terms.address();
    ContractVersion settled =
        new ContractVersion(
            address, 3, 1, Hash.of(params.bytes()), true, 50, new BalanceState(0).toBlob());
    ContractView view =
        new ContractView(
            address,
            terms,
            Side.FIRST,
            "",
            phase,
            settled,
            null,
            STAKES,
            List.of(),
            List.of(),
            false,
            null,
            payout,
            "",
            0,
            null,
            false,
            Map.of());
    ScriptedHost host = new ScriptedHost(folder);
    return new ViewMapping(host, new Names(host.directory())).show(view, false).getValue();
  }
}
