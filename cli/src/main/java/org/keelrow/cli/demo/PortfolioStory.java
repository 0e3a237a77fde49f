package org.keelrow.cli.demo;

import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.Optional;
import java.util.function.Supplier;
import org.keelrow.api.v1.DecideAsk;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.Portfolio;
import org.keelrow.api.v1.PortfolioMargin;
import org.keelrow.api.v1.PostCurve;
import org.keelrow.api.v1.Request;
import org.keelrow.cli.network.Background;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Percent;
import org.keelrow.deploy.Site;

/** One portfolio, from its open to its end. Every figure that is told comes from a node. */
final class PortfolioStory {
  private static final String INDEX = "SUPRAMAX-DEMO";
  private static final long PRICE = 15_000_00;
  private static final long LIMIT = 1_000_000_00;
  private static final int DAY_BLOCKS = 60;

  private final Narrator narrator;
  private final Actor buyer;
  private final Actor seller;
  private final Actor publisher;
  private final LocalDate today = LocalDate.now(ZoneOffset.UTC);
  private final String month = YearMonth.from(today).plusMonths(2).toString();
  private String contract = "";

  PortfolioStory(Site site, Narrator narrator) {
    this.narrator = narrator;
    buyer = Actor.of(site, "miller");
    seller = Actor.of(site, "tanker-pool");
    publisher = Actor.of(site, "publisher");
  }

  void tell() {
    open(postCurve(3, PRICE));
    trade("P-1", End.FIRST, 90, PRICE);
    long alone = margin().getRequired();
    trade("P-2", End.SECOND, 60, PRICE + 50_00);
    PortfolioMargin netted = margin();
    narrator.scene(
        "The miller buys 90 days of %s for %s, and sells 60 of them back.".formatted(INDEX, month));
    narrator.say(
        "Only the net %d days need margin: %s, where the first trade alone needed %s."
            .formatted(
                netted.getMonths(0).getLots(),
                Dollars.of(netted.getRequired()),
                Dollars.of(alone)));

    postCurve(2, PRICE + PRICE / 10);
    Background.await(
        () -> margin().getMonths(0).getPrice() > PRICE && margin().getValue() == 0,
        Actor.PATIENCE,
        "No margin step was made.");
    PortfolioMargin paid = margin();
    narrator.scene(
        "The next curve is at %s. Unprompted, the two nodes pay out the gain."
            .formatted(Dollars.of(paid.getMonths(0).getPrice())));
    narrator.say(
        "The miller has been paid %s, and each stake is now %s."
            .formatted(Dollars.of(paid.getPaid()), Dollars.of(paid.getOwnStake())));

    var settle =
        Request.newBuilder().setSeenVersion(buyer.contract(contract).getState().getVersion());
    settle.getSettleBuilder().setContract(contract).setGain(0);
    agree("demo-portfolio-end", settle);
    long stake = buyer.awaitEvent(PartyEvent.Kind.CONTRACT_ENDED, contract).getAmount();
    narrator.scene(
        "They end the portfolio at the curve, and the miller has its %s back."
            .formatted(Dollars.of(stake)));
  }

  private void open(long seal) {
    var terms =
        Portfolio.newBuilder()
            .setPublisher(publisher.name())
            .setDayBlocks(DAY_BLOCKS)
            .setLeastStake(10_000_00);
    terms.addIndexesBuilder().setName(INDEX).setUnit(Forward.Unit.DAY);
    long counts = seal + DAY_BLOCKS / 6;
    Background.await(
        () -> buyer.height() > counts && seller.height() > counts,
        Actor.PATIENCE,
        "The ledger made no blocks.");
    Portfolio draft = buyer.node().calls().draftPortfolio(terms.build());
    var request = Request.newBuilder();
    request
        .getOpenBuilder()
        .setPeer(seller.name())
        .setReference("demo-portfolio")
        .setLimit(LIMIT)
        .getTermsBuilder()
        .setPortfolio(draft);
    agree("demo-portfolio", request);
    narrator.scene(
        "The miller and the tanker pool open a portfolio, on a margin of %s. Each locks only %s."
            .formatted(
                Percent.of(draft.getIndexes(0).getMarginPpm()),
                Dollars.of(margin().getOwnStake())));
  }

  private void trade(String id, End buying, long lots, long price) {
    var request = Request.newBuilder();
    request
        .getUpdateBuilder()
        .setContract(contract)
        .getOperationBuilder()
        .getPortfolioBuilder()
        .getTradeBuilder()
        .setId(id)
        .setBuyer(buying)
        .setIndex(INDEX)
        .setMonth(month)
        .setLots(lots)
        .setPrice(price);
    agree("demo-" + id, request);
  }

  /** The buyer asks, and the seller's owner approves. */
  private void agree(String id, Request.Builder request) {
    long before = seller.summary().getLastEvent();
    Supplier<Optional<PartyEvent>> asked =
        () ->
            seller.events().stream()
                .filter(
                    event ->
                        event.getNumber() > before
                            && event.getKind() == PartyEvent.Kind.APPROVAL_NEEDED)
                .findFirst();
    buyer.ask(request.setRequestId(id), Duration.ofMillis(1));
    Background.await(
        () -> asked.get().isPresent(), Actor.PATIENCE, seller.name() + " was not asked.");
    PartyEvent ask = asked.get().orElseThrow();
    contract = ask.getSubject();
    seller.run(
        Request.newBuilder()
            .setDecide(
                DecideAsk.newBuilder()
                    .setContract(contract)
                    .setAsk(ask.getAmount())
                    .setApprove(true)
                    .setLimit(LIMIT)));
    buyer.run(request);
  }

  /** Dated before the curves of the made-up trading that may follow. Returns its seal's height. */
  private long postCurve(int daysAgo, long price) {
    var curve =
        PostCurve.newBuilder().setDate(today.minusDays(daysAgo).toString()).setConfirm(true);
    curve
        .addPricesBuilder()
        .setIndex(INDEX)
        .setUnit(Forward.Unit.DAY)
        .setMonth(month)
        .setPrice(price);
    return publisher.run(Request.newBuilder().setPostCurve(curve)).getNumber();
  }

  private PortfolioMargin margin() {
    return buyer.contract(contract).getMargin();
  }
}
