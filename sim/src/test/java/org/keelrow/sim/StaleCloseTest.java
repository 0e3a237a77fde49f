package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.Views;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** A channel closes at a version from before its proxy, because nobody answered in the window. */
class StaleCloseTest {
  private static final int PARTY = 0;
  private static final long STAKE = 100_00;
  private static final Amounts NONE = new Amounts(0, 0);

  private final BareParties parties = new BareParties(1, Stamps::keyOf, _ -> Stamps.SCHEME);
  private final BareParties.Member member = parties.get(PARTY);
  private final Views views = new Views(PARTY, parties.network, member.disk());
  private long height;

  @Test
  void thePartyWaitsOnlyWhileTheChannelHoldsOrOwesSomething() {
    Blob terms = new BalanceTerms(new Amounts(STAKE, STAKE), 1_000_000).toBlob();
    Route route = Route.via(List.of(2));
    member.party().onCommand(1, "open", new Command.Open(1, BalanceRules.NAME, terms, "", route));
    parties.settle();
    assertThat(lease().locked()).isGreaterThanOrEqualTo(STAKE);
    Verdict verdict = new Verdict.HandedOff(1, List.of(0L));
    Status decided =
        new Status.Lease(
            lease().address(), lease().terms().parties(), null, null, null, verdict, null, 0);

    afterAWindow(closed(1, NONE), decided);
    assertThat(lease().right()).isNotNull();
    afterAWindow(closed(0, new Amounts(1, 0)));
    assertThat(lease().right()).isNotNull();
    afterAWindow(closed(0, NONE));
    assertThat(lease().right()).isNull();
    assertThat(lease().locked()).isZero();
  }

  private void afterAWindow(Status... statuses) {
    for (int i = 0; i <= parties.network.params().window() + 1; i++) {
      member.party().onBlock(++height, i == 0 ? List.of(statuses) : List.of());
      while (member.party().hasWork()) {
        parties.flush(PARTY);
      }
    }
  }

  private Status closed(long holds, Amounts owed) {
    int id = lease().terms().channels().getFirst();
    Status.Channel was = requireNonNull(views.channel(id)).status();
    return new Status.Channel(
        id, was.first(), was.second(), 0, was.deposited(), NONE, holds, 0, null, true, 0, owed);
  }

  private LeaseView lease() {
    List<LeaseView> all = new ArrayList<>();
    views.leases(Hash.ZERO, all::add);
    return all.getFirst();
  }
}
