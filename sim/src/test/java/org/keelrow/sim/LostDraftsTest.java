package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** A hub does not save a renewal that it only passes on, so a restart can lose it. */
class LostDraftsTest {
  private static final int HUB = 2;
  private static final int NEXT_HUB = 3;
  private static final long RENEW_AT = 10;

  /** Blocks so small that a few dozen leases crowd a hub's calendar. */
  private static final Params SMALL_BLOCKS = new Params(2000, 3, 30, 86_400, 1, 1, 500);

  private final BareParties parties =
      new BareParties(SMALL_BLOCKS, 2, 2, Stamps::keyOf, _ -> Stamps.SCHEME);

  @Test
  void aHubSignsTheRenewalThatItPassedOnBeforeARestartThoughItsCalendarHasFilled() {
    open("renewed", new Route(List.of(HUB, NEXT_HUB), 1000, RENEW_AT, true));
    long deadline = passOnTheRenewalAndLoseIt();

    for (int i = 0; i < 40; i++) {
      open("crowd " + i, new Route(List.of(HUB), deadline, 1000, true));
    }
    assertThat(parties.done).isEqualTo(41);
    assertThat(parties.get(0).party().renewals()).isZero();

    for (int block = 0; block < 4; block++) {
      parties.nextBlock();
      parties.settle();
    }
    assertThat(parties.get(0).party().renewals()).isOne();
  }

  /** Gives the renewal's deadline. */
  private long passOnTheRenewalAndLoseIt() {
    List<LeaseVersion> offered = new ArrayList<>();
    parties.watcher =
        effects ->
            effects.sends().stream()
                .map(send -> send.message())
                .filter(LeaseMessage.Offer.class::isInstance)
                .forEach(offer -> offered.add(((LeaseMessage.Offer) offer).draft()));
    while (offered.isEmpty()) {
      parties.resume(NEXT_HUB);
      parties.nextBlock();
      parties.stop(NEXT_HUB);
      parties.settle();
    }
    parties.restart(HUB);
    parties.resume(NEXT_HUB);
    parties.settle();
    return ((LeaseVersion.Active) offered.getLast()).deadline();
  }

  private void open(String id, Route route) {
    Blob terms = new BalanceTerms(new Amounts(1_000_00, 1_000_00), 1_000_000).toBlob();
    parties
        .get(0)
        .party()
        .onCommand(0, id, new Command.Open(1, BalanceRules.NAME, terms, "", route));
    parties.settle();
  }
}
