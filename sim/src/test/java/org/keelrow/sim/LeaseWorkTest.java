package org.keelrow.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.ChannelView;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.party.core.Requests;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.Waits;

/** What five parties save and send for one lease through three hubs, and how long they wait. */
class LeaseWorkTest {
  private static final List<Integer> HUBS = List.of(2, 3, 4);
  private static final int PARTIES = 5;
  private static final long RENEW_AT = 1000;

  private final BareParties parties = new BareParties(3, Stamps::keyOf, _ -> Stamps.SCHEME);
  private final FarApart network = new FarApart(parties, PARTIES);
  private final Map<String, Integer> work = new TreeMap<>();

  /** An earlier lease earns the credit that lets hubs pass an offer on at once. */
  LeaseWorkTest() {
    open("earlier", 300_00, Route.via(HUBS));
    network.run();
    parties.watcher = this::count;
  }

  @Test
  void anOpen() {
    open("open", 100_00, Route.via(HUBS));
    network.run();

    assertThat(work)
        .containsAllEntriesOf(Map.of("CHANNEL", 16, "LEASE", 15, "NOTICES", 4, "writes", 55));
    assertThat(work).containsAllEntriesOf(Map.of("saves", 31, "messages", 24));
    assertThat(work.get("bytes")).isLessThan(14_500);
    assertThat(network.confirmedAfter()).isEqualTo(15);
  }

  @Test
  void aMarkTakesFourSavesAndItsReplyWaitsForThree() {
    mark(openForward(), "mark");

    assertThat(work).containsAllEntriesOf(Map.of("CONTRACT", 4, "writes", 4, "saves", 4));
    assertThat(network.confirmedAfter()).isEqualTo(4);
  }

  @Test
  void aMarkTakesFiveFlushes() {
    mark(openForward(), "mark");

    assertThat(work).containsEntry("flushes", 5);
  }

  @Test
  void aPayeeTellsOfAPaymentOnceItIsSaved() {
    Hash contract = open("open", 100_00, Route.via(HUBS));
    network.run();
    Blob payment = new BalancePayment(5).toBlob();
    parties.get(0).party().onCommand(0, "pay", new Command.Update(contract, payment));
    network.run();

    List<Event> events = new ArrayList<>();
    views(1).events(0, events::add);
    assertThat(events.getLast().kind()).isEqualTo(Event.Kind.CONTRACT_UPDATED);
  }

  @Test
  void withFarKeepersAMarkTakesASaveMoreAndItsReplyWaitsForThat() {
    Hash contract = openForward();
    parties.get(0).party().onKeepers(true);
    parties.get(1).party().onKeepers(true);
    mark(contract, "mark");

    assertThat(work).containsAllEntriesOf(Map.of("CONTRACT", 4, "writes", 5, "saves", 5));
    assertThat(network.confirmedAfter()).isEqualTo(4);
  }

  @Test
  void aMarkIsFiledOnlyIfLaterOnesPushItOutWhileItCanBeRepeated() {
    Hash contract = openForward();
    IntStream.range(0, 20).forEach(i -> mark(contract, "early " + i));
    assertThat(work).containsEntry("writes", 5);

    blocks(new Margins(Params.DEFAULT).markRetention() + 2);
    mark(contract, "late");
    assertThat(work).containsEntry("writes", 4);
  }

  @Test
  void aMarkWithNoAgeDoesNotWaitForItsFirstTryToBeSaved() {
    parties.get(0).party().onCommand(0, "first try", new Command.FirstTry(0));
    network.run();

    assertThat(work).containsEntry("REQUEST", 1);
    assertThat(network.confirmedAfter()).isZero();
  }

  private Hash openForward() {
    ForwardTerms terms =
        new ForwardTerms(
            Side.FIRST,
            "made-up",
            PARTIES,
            Workload.DATES,
            1_000_000,
            10,
            LotUnit.DAY,
            Scene.PRICE,
            1,
            Scene.STAKE,
            Scene.STAKE,
            new Waits(2, 1_000_002));
    var open = new Command.Open(1, terms.rules(), terms.toBlob(), "", Route.via(HUBS));
    parties.get(0).party().onCommand(0, "open", open);
    network.run();
    Hash contract = open.terms(0, "open").address();
    parties
        .get(1)
        .party()
        .onCommand(0, "yes", new Command.Decide(contract, Requests.idOf(0, "open"), true));
    network.run();
    return contract;
  }

  private void mark(Hash contract, String id) {
    work.clear();
    Blob mark = new ForwardOperation.Mark(Scene.PRICE + 1).toBlob();
    parties.get(0).party().onCommand(0, id, new Command.Update(contract, mark));
    network.run();
  }

  @Test
  void aPaymentsPingWaitsForNoOtherWriteOfEitherEnd() {
    Hash contract = open("open", 100_00, Route.via(HUBS));
    network.run();
    Party payee = parties.get(1).party();
    parties.watcher =
        effects -> {
          if (effects.sends().stream()
              .anyMatch(send -> send.message() instanceof ContractMessage.Ping)) {
            payee.onCommand(0, "busy", new Command.FirstTry(0));
          }
        };
    parties.get(0).party().onCommand(0, "busy", new Command.FirstTry(0));
    Command pay = new Command.Update(contract, new BalancePayment(5).toBlob());
    parties.get(0).party().onCommand(0, "pay", pay);
    network.run();

    assertThat(network.confirmedAfter()).isEqualTo(6);
  }

  @Test
  void aPayeesSecondWriteDoesNotDelayThePayer() {
    Hash contract = open("open", 100_00, Route.via(HUBS));
    network.run();
    work.clear();
    Command pay = new Command.Update(contract, new BalancePayment(5).toBlob());
    parties.get(0).party().onCommand(0, "pay", pay);
    network.run();

    assertThat(work)
        .containsAllEntriesOf(Map.of("CONTRACT", 6, "NOTICES", 2, "writes", 12, "saves", 7));
    assertThat(network.confirmedAfter()).isEqualTo(6);
  }

  @Test
  void aRenewal() {
    open("open", 100_00, new Route(HUBS, 2 * RENEW_AT, RENEW_AT, false));
    network.run();
    blocks(RENEW_AT - 10);
    work.clear();
    blocks(30);

    assertThat(parties.get(0).party().renewals()).isOne();
    assertThat(work).containsAllEntriesOf(Map.of("CHANNEL", 24, "LEASE", 16, "versions", 6));
    assertThat(work.get("bytes")).isLessThan(19_900);
  }

  @Test
  void aClose() {
    Hash contract = open("open", 100_00, Route.via(HUBS));
    network.run();
    work.clear();
    parties.get(0).party().onCommand(0, "close", new Command.Settle(contract, 5L));
    network.run();

    assertThat(work).containsAllEntriesOf(Map.of("CHANNEL", 16, "LEASE", 20, "versions", 4));
    int notices = work.getOrDefault("NOTICES bytes", 0);
    assertThat(notices).isLessThan(1600);
    assertThat(work.get("bytes")).isLessThan(24_520 + notices);
  }

  @Test
  void channelsThatWereNotWrittenShowTheirProxiesAndGoOnAfterARestart() {
    Hash contract = open("open", 100_00, Route.via(HUBS));
    network.run();
    List<ChannelView> opened = channelsInUse();
    assertThat(opened).hasSize(8).allMatch(channel -> channel.proxies() == 2);

    restartAll();
    assertThat(channelsInUse()).isEqualTo(opened);
    assertThat(lockedEvents()).as("one for each proxy").isEqualTo(2 * 8);

    parties.get(0).party().onCommand(0, "close", new Command.Settle(contract, 5L));
    network.run();
    List<ChannelView> closed = channelsInUse();
    assertThat(closed).hasSize(8).allMatch(channel -> channel.proxies() == 1);
    restartAll();
    open("later", 100_00, Route.via(HUBS));
    network.run();
    assertThat(channelsInUse()).hasSize(8).allMatch(channel -> channel.proxies() == 2);
  }

  @Test
  void aVersionThatWaitsForSignaturesCountsAtTheNextBlock() {
    open("open", 100_00, Route.via(HUBS));
    while (work.getOrDefault("versions", 0) < 3) {
      network.step();
    }
    parties.stop(1);
    network.run();
    assertThat(lockedEvents())
        .as("all but the last hub's, which lacks its other proxy")
        .isEqualTo(8 + 5);

    blocks(1);
    assertThat(lockedEvents()).isEqualTo(8 + 6);
  }

  private void restartAll() {
    IntStream.range(0, PARTIES).forEach(parties::restart);
    blocks(1);
  }

  private List<ChannelView> channelsInUse() {
    List<ChannelView> channels = new ArrayList<>();
    IntStream.range(0, PARTIES).forEach(party -> views(party).channels(0, channels::add));
    return channels.stream().filter(channel -> channel.proxies() > 0).toList();
  }

  private long lockedEvents() {
    List<Event> events = new ArrayList<>();
    IntStream.range(0, PARTIES).forEach(party -> views(party).events(0, events::add));
    return events.stream().filter(event -> event.kind() == Event.Kind.LOCKED).count();
  }

  private Views views(int party) {
    return new Views(party, parties.network, parties.get(party).disk());
  }

  private void blocks(long count) {
    for (int i = 0; i < count; i++) {
      parties.nextBlock();
      network.run();
    }
  }

  private Hash open(String id, long dollars, Route route) {
    Blob terms = new BalanceTerms(new Amounts(dollars * 100, dollars * 100), 1_000_000).toBlob();
    Command.Open open = new Command.Open(1, BalanceRules.NAME, terms, "", route);
    parties.get(0).party().onCommand(0, id, open);
    return open.terms(0, id).address();
  }

  private void count(Effects effects) {
    add("flushes", 1);
    add("saves", effects.writes().isEmpty() ? 0 : 1);
    for (Write write : effects.writes()) {
      Records.Kind kind = Records.Kind.values()[write.key()[Integer.BYTES]];
      int bytes = write.key().length + (write.value() == null ? 0 : write.value().length);
      add(kind.name(), 1);
      add(kind + " bytes", bytes);
      add("writes", 1);
      add("bytes", bytes);
    }
    for (Effects.Send send : effects.sends()) {
      add("messages", 1);
      add("versions", send.message() instanceof ChannelMessage.Propose ? 1 : 0);
    }
  }

  private void add(String what, int count) {
    work.merge(what, count, Integer::sum);
  }
}
