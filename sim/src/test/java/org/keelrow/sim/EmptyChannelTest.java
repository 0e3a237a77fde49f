package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Verdict;
import org.keelrow.protocol.party.RecordCodecs;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/** A stale version stands that has the proxy, and hand-offs of other leases empty the channel. */
class EmptyChannelTest {
  private static final int PARTY = 0;
  private static final long STAKE = 100_00;
  private static final long SHARE = 150_00;
  private static final int LONGEST_WINDOW = Params.LONGEST_WINDOWS * Params.DEFAULT.window();

  private final BareParties parties = new BareParties(1, Stamps::keyOf, _ -> Stamps.SCHEME);
  private final BareParties.Member member = parties.get(PARTY);
  private final Views views = new Views(PARTY, parties.network, member.disk());
  private final LeaseView lease;
  private final long stale;
  private long height;

  EmptyChannelTest() {
    open("in the stale version");
    List<LeaseView> leases = new ArrayList<>();
    views.leases(Hash.ZERO, leases::add);
    lease = leases.getFirst();
    stale = channel().version().number();
    open("later");
  }

  @Test
  void thePartyWaitsForAPotThatMayComeBack() {
    run(LONGEST_WINDOW, closed(0, 0), decided(false));
    assertThat(contract().phase()).isEqualTo(ContractView.Phase.LIVE);
    run(3 * LONGEST_WINDOW, closed(2 * STAKE, 0));
    assertThat(contract().phase()).isEqualTo(ContractView.Phase.LIVE);
    run(1, closed(0, 0), decided(true));
    assertPaid(SHARE);
  }

  @Test
  void aProxyThatNoMoneyIsLeftForPaysNothing() {
    run(2 * LONGEST_WINDOW, closed(0, 0), decided(false));
    assertPaid(0);
  }

  @Test
  void aProxyIsPaidOnlyWhenTheChannelNoLongerOwesIt() {
    run(LONGEST_WINDOW, closed(0, SHARE), decided(true));
    assertThat(contract().phase()).isEqualTo(ContractView.Phase.LIVE);
    run(LONGEST_WINDOW, closed(0, 0));
    assertPaid(SHARE);
  }

  @Test
  void whatTheChannelOwesForGoodIsTakenOffThePayout() {
    run(2 * LONGEST_WINDOW, closed(0, 20_00), decided(true));
    assertPaid(SHARE - 20_00);
  }

  /** Such a record cannot tell, so it takes the proxy to be missing once nothing can pay it. */
  @Test
  void aRecordOfTheLastReleaseWaitsUntilTheChannelIsEmpty() {
    byte[] key = Records.key(PARTY, Records.Kind.LEASE, lease.address());
    byte[] now = requireNonNull(member.disk().get(key));
    byte[] before = RecordCodecs.withUndatedProxies(key, now, Params.DEFAULT);
    run(1);
    member.disk().apply(List.of(new Write(key, before)));
    run(2 * LONGEST_WINDOW, closed(1, 0), decided(false));
    assertThat(contract().phase()).isEqualTo(ContractView.Phase.LIVE);
    run(2 * LONGEST_WINDOW, closed(0, 0));
    assertPaid(STAKE, true);
    List<String> texts = new ArrayList<>();
    views.events(0, event -> texts.add(event.text()));
    assertThat(texts).contains(Event.IN_DOUBT).doesNotContain(Event.STALE);
  }

  @Test
  void aPayoutThatSuchARecordCannotTellIsGivenAsInDoubt() {
    byte[] key = Records.key(PARTY, Records.Kind.LEASE, lease.address());
    byte[] now = requireNonNull(member.disk().get(key));
    byte[] before = RecordCodecs.withUndatedProxies(key, now, Params.DEFAULT);
    run(1);
    member.disk().apply(List.of(new Write(key, before)));
    run(2 * LONGEST_WINDOW, closed(1, 0), decided(false));
    run(2 * LONGEST_WINDOW, closed(0, 0));

    assertThat(contract().phase()).isEqualTo(ContractView.Phase.ENDED);
    assertThat(contract().isPayoutInDoubt()).isTrue();
  }

  private void assertPaid(long cents) {
    assertPaid(cents, false);
  }

  private void assertPaid(long cents, boolean inDoubt) {
    assertThat(contract().phase()).isEqualTo(ContractView.Phase.ENDED);
    assertThat(contract().payout()).isEqualTo(cents);
    assertThat(contract().isPayoutInDoubt()).isEqualTo(inDoubt);
    assertThat(requireNonNull(views.lease(lease.address())).locked()).isZero();
    List<Event> events = new ArrayList<>();
    views.events(0, events::add);
    assertThat(events)
        .filteredOn(e -> e.kind() == Event.Kind.PROXY_PAID || e.kind() == Event.Kind.CONTRACT_ENDED)
        .extracting(Event::amount)
        .containsExactly(cents, cents);
  }

  private void open(String requestId) {
    Blob terms = new BalanceTerms(new Amounts(STAKE, STAKE), 1_000_000).toBlob();
    Route route = Route.via(List.of(2));
    member
        .party()
        .onCommand(1, requestId, new Command.Open(1, BalanceRules.NAME, terms, "", route));
    parties.settle();
  }

  private void run(int blocks, Status... inTheFirst) {
    for (int i = 0; i < blocks; i++) {
      member.party().onBlock(++height, i == 0 ? List.of(inTheFirst) : List.of());
      while (member.party().hasWork()) {
        parties.flush(PARTY);
      }
    }
  }

  private Status decided(boolean paid) {
    Verdict verdict = new Verdict.Closed(SHARE, List.of(0L));
    return new Status.Lease(
        lease.address(), lease.terms().parties(), null, null, null, verdict, null, paid ? 1 : 0);
  }

  private Status closed(long holds, long owedToTheParty) {
    Status.Channel was = channel().status();
    return new Status.Channel(
        was.id(),
        was.first(),
        was.second(),
        0,
        was.deposited(),
        Amounts.NONE,
        holds,
        0,
        null,
        true,
        stale,
        Amounts.seenBy(channel().side(), owedToTheParty, 0));
  }

  private ChannelView channel() {
    return requireNonNull(views.channel(lease.terms().channels().getFirst()));
  }

  private ContractView contract() {
    return requireNonNull(views.contract(lease.terms().contract()));
  }
}
