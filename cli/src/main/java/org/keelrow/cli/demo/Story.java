package org.keelrow.cli.demo;

import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.DecideAsk;
import org.keelrow.api.v1.DeclineLease;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.PostFixings;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.RouteChoice;
import org.keelrow.api.v1.Terms;
import org.keelrow.cli.network.Background;
import org.keelrow.cli.network.LocalNetwork;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.deploy.Site;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.rules.PricingDates;

/** One forward, from its quote to its payout. Every figure that is told comes from a node. */
final class Story {
  static final String INDEX = "CAPESIZE-DEMO";

  private static final Params CLOCK = LocalNetwork.DEMO;
  private static final long LOTS = 900;
  private static final long PRICE = 20_000_00;
  private static final long COLLATERAL = 5_000_000_00L;
  private static final int UPDATES = 1000;
  private static final int LATER_UPDATES = 100;
  private static final int UPDATES_AT_ONCE = 4;
  private static final int RENEWALS = 2;
  private static final int LIFE_BLOCKS = CLOCK.lease() * 5 / 2;

  private final Narrator narrator;
  private final Actor buyer;
  private final Actor seller;
  private final Actor publisher;
  private final List<Actor> hubs;
  private final List<Actor> everyone = new ArrayList<>();
  private final YearMonth month = YearMonth.now(ZoneOffset.UTC).plusMonths(1);
  private String contract = "";
  private String lease = "";

  Story(Site site, Narrator narrator) {
    this.narrator = narrator;
    this.buyer = Actor.of(site, "charterer");
    this.seller = Actor.of(site, "shipowner");
    this.publisher = Actor.of(site, "publisher");
    this.hubs =
        List.of(Actor.of(site, "london"), Actor.of(site, "dubai"), Actor.of(site, "singapore"));
    everyone.add(buyer);
    everyone.addAll(hubs);
    everyone.add(seller);
  }

  void tell() {
    List<PartySummary> before = everyone.stream().map(Actor::summary).toList();
    open();
    // The clock does not wait, so the updates run beside the renewals.
    var updating =
        CompletableFuture.runAsync(() -> update(UPDATES, PRICE, "Both ends mark it to market"));
    renew();
    decline();
    updating.join();
    handOff();
    update(
        LATER_UPDATES,
        buyer.contract(contract).getState().getForward().getMark(),
        "The contract has outlived its hubs' locks");
    settle();
    account(before);
  }

  private void open() {
    var forward =
        Forward.newBuilder()
            .setBuyer(End.FIRST)
            .setIndex(INDEX)
            .setPublisher(publisher.name())
            .setMonth(month.toString())
            .setCutOff(buyer.height() + LIFE_BLOCKS)
            .setLots(LOTS)
            .setUnit(Forward.Unit.DAY)
            .setPrice(PRICE)
            .setBuyerCollateral(COLLATERAL)
            .setSellerCollateral(COLLATERAL);
    var open =
        OpenContract.newBuilder()
            .setPeer(seller.name())
            .setTerms(Terms.newBuilder().setForward(forward))
            .setReference("demo")
            .setRoute(RouteChoice.newBuilder().setStay(true));
    var request = Request.newBuilder().setRequestId("demo-open").setOpen(open);
    Result asked = buyer.ask(request, Duration.ofMillis(1));
    contract =
        asked.getId().isEmpty() ? buyer.ask(request, Duration.ofSeconds(5)).getId() : asked.getId();
    long ask = seller.awaitEvent(PartyEvent.Kind.APPROVAL_NEEDED, contract).getAmount();
    seller.run(
        Request.newBuilder()
            .setDecide(DecideAsk.newBuilder().setContract(contract).setAsk(ask).setApprove(true)));
    buyer.run(request);
    lease = buyer.contract(contract).getState().getLease();
    Lease backing = buyer.lease(lease);
    narrator.scene(
        "The charterer buys %d days of %s for %s at %s a day, and the shipowner approves."
            .formatted(LOTS, INDEX, month, Dollars.of(PRICE)));
    narrator.say(
        "Each puts up %s. They share no channel, so the cheapest hubs carry it:"
            .formatted(Dollars.of(COLLATERAL)));
    narrator.say("  " + Words.path(backing.getPathList()));
    Table table = Table.of("hub", ">lends", ">rate", ">a real 48-hour term would earn");
    for (int hub = 0; hub < hubs.size(); hub++) {
      long rate = backing.getRatesPpm(hub);
      long principal = backing.getStakes().getFirst() + backing.getStakes().getSecond();
      long realTerm =
          Interest.fine(principal, rate, Params.DEFAULT.lease(), Params.DEFAULT.blockMs())
              / Interest.FINE_PER_CENT;
      table.row(
          hubs.get(hub).name(), Dollars.of(principal), Percent.of(rate), Dollars.of(realTerm));
    }
    narrator.show(table);
  }

  /** Marks from both ends at once, at made-up prices that stay within the band of the policy. */
  private void update(int count, long around, String why) {
    long started = System.nanoTime();
    try (var lanes = Executors.newFixedThreadPool(UPDATES_AT_ONCE)) {
      IntStream.range(0, count)
          .mapToObj(
              i ->
                  CompletableFuture.runAsync(
                      () -> (i % 2 == 0 ? buyer : seller).mark(contract, around + 50L * i), lanes))
          .toList()
          .forEach(CompletableFuture::join);
    }
    double seconds = (System.nanoTime() - started) / 1e9;
    Contract now = buyer.contract(contract);
    synchronized (narrator) {
      narrator.scene(
          String.format(
              Locale.US,
              "%s: %s updates in %.1f s, with no hub and no ledger involved.",
              why,
              Words.number(count),
              seconds));
      narrator.say(
          "The latest version that both have signed marks it at "
              + Dollars.of(now.getState().getForward().getMark())
              + ".");
    }
  }

  private void renew() {
    for (int renewal = 1; renewal <= RENEWALS; renewal++) {
      int term = renewal + 1;
      Background.await(
          () -> buyer.lease(lease).getTerm() >= term, Actor.PATIENCE, "The lease was not renewed.");
      Lease now = buyer.lease(lease);
      List<String> earned =
          IntStream.range(0, hubs.size())
              .mapToObj(hub -> hubs.get(hub).name() + " " + Dollars.of(now.getInterest(hub)))
              .toList();
      synchronized (narrator) {
        narrator.scene(
            "Renewal %d, unprompted: the hubs lock until block %d."
                .formatted(renewal, now.getDeadline()));
        narrator.say("Interest earned so far: " + String.join(", ", earned) + ".");
      }
    }
  }

  private void decline() {
    Actor leaver = hubs.get(1);
    leaver.run(Request.newBuilder().setDeclineRenewal(DeclineLease.newBuilder().setLease(lease)));
    narrator.scene(
        leaver.name()
            + " wants its money back, and will decline the next renewal. The ends chose not to re-route.");
  }

  private void handOff() {
    int hop = (int) buyer.awaitEvent(PartyEvent.Kind.HANDED_OFF, lease).getAmount();
    Lease now = buyer.lease(lease);
    narrator.scene(
        "Hand-off in block %d, before the deadline of %d: one transaction."
            .formatted(now.getPot().getHeight(), now.getDeadline()));
    narrator.say(
        "%s moves from the channel %s into the contract's own pot on the ledger."
            .formatted(
                Dollars.of(now.getStakes().getFirst() + now.getStakes().getSecond()),
                Words.path(now.getPathList().subList(hop, hop + 2))));
    Table table = Table.of("hub", ">repaid", "from", ">interest");
    for (Actor hub : hubs) {
      Background.await(
          () -> hub.lease(lease).getStage() == Lease.Stage.ENDED,
          Actor.PATIENCE,
          hub.name() + " was not repaid.");
      Lease ended = hub.lease(lease);
      int position = ended.getPosition();
      for (PartyEvent event : hub.events()) {
        if (event.getKind() == PartyEvent.Kind.UNLOCKED
            && event.getSubject().equals(lease)
            && event.getAmount() > 0) {
          boolean left = event.getChannel() == ended.getChannels(position - 1);
          table.row(
              hub.name(),
              Dollars.of(event.getAmount()),
              (left ? "its left, " : "its right, ")
                  + ended.getPath(left ? position - 1 : position + 1).getName(),
              Dollars.of(ended.getInterest(position - 1)));
        }
      }
    }
    narrator.scene("Every hub has its money back, off the ledger, and every channel stays open:");
    narrator.show(table);
  }

  private void settle() {
    // The story's month has not happened yet.
    var fixings = PostFixings.newBuilder().setConfirm(true);
    for (int date : PricingDates.weekdaysOf(month).all()) {
      long value = PRICE + 500_00 + 35_00L * fixings.getValuesCount();
      fixings
          .addValuesBuilder()
          .setIndex(INDEX)
          .setDate(LocalDate.ofEpochDay(date).toString())
          .setUnit(Forward.Unit.DAY)
          .setValue(value);
    }
    publisher.run(Request.newBuilder().setPostFixings(fixings));
    long maturity = buyer.contract(contract).getMaturity();
    narrator.scene(
        "The publisher posts %d made-up index values, from %s to %s. Maturity is block %d."
            .formatted(
                fixings.getValuesCount(),
                Dollars.of(fixings.getValues(0).getValue()),
                Dollars.of(fixings.getValuesList().getLast().getValue()),
                maturity));
    long buyers = buyer.awaitEvent(PartyEvent.Kind.CONTRACT_ENDED, contract).getAmount();
    long sellers = seller.awaitEvent(PartyEvent.Kind.CONTRACT_ENDED, contract).getAmount();
    narrator.scene(
        "At maturity it settles by itself, on the average: %s a day."
            .formatted(Dollars.of(PRICE + (buyers - COLLATERAL) / LOTS)));
    narrator.say(
        "The pot pays the charterer %s and the shipowner %s."
            .formatted(Dollars.of(buyers), Dollars.of(sellers)));
  }

  private void account(List<PartySummary> before) {
    Table table = Table.of("", ">before", ">after", ">change", ">of which fees");
    long sum = 0;
    for (int i = 0; i < everyone.size(); i++) {
      PartySummary after = everyone.get(i).summary();
      long change = wealth(after) - wealth(before.get(i));
      long fees = after.getLedger().getFeesPaid() - before.get(i).getLedger().getFeesPaid();
      table.row(
          everyone.get(i).name(),
          Dollars.of(wealth(before.get(i))),
          Dollars.of(wealth(after)),
          Dollars.change(change),
          Dollars.change(-fees));
      sum += change + fees;
    }
    narrator.scene("Everyone's free money, in channels and on the ledger:");
    narrator.show(table);
    if (sum != 0) {
      throw Failure.refused(
          "Apart from fees, the changes add up to " + Dollars.of(sum) + " and not to zero.");
    }
    narrator.say("Apart from the ledger's fees, the changes add up to " + Dollars.of(sum) + ".");
  }

  private static long wealth(PartySummary party) {
    return party.getLedger().getFree() + party.getFree();
  }
}
