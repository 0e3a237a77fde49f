package org.keelrow.cli.demo;

import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.PostCurve;
import org.keelrow.api.v1.PostFixings;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.SettleContract;
import org.keelrow.cli.network.LocalNetwork;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;

/** Made-up trading on the local network, so that its console has something to show. */
final class Traffic {
  private static final int BOOK = 40;
  private static final Duration PAUSE = Duration.ofMillis(150);
  private static final long TRUST_LIMIT = 20_000_000_00L;
  private static final Duration BRIEFLY = Duration.ofSeconds(2);
  private static final List<Product> PRODUCTS =
      List.of(
          new Product(Story.INDEX, Forward.Unit.DAY, 21_000_00, 30),
          new Product("PANAMAX-DEMO", Forward.Unit.DAY, 13_500_00, 30),
          new Product("IRON-ORE-DEMO", Forward.Unit.TONNE, 24_500_00, 20),
          // The manual's walkthrough and the examples open on these two.
          new Product("C5", Forward.Unit.TONNE, 24_550_00, 20),
          new Product("CAPE-DEMO", Forward.Unit.DAY, 2_000_00, 100),
          new Product("BOXES-DEMO", Forward.Unit.CONTAINER, 2_400_00, 150));

  private static final List<Product> WITH_CURVES = List.of(PRODUCTS.get(1), PRODUCTS.getLast());

  private record Product(String index, Forward.Unit unit, long price, int mostLots) {}

  private record Trade(Actor opener, Product product, String contract, long settleAt) {}

  private final Site site;
  private final List<Actor> west;
  private final List<Actor> east;
  private final Actor publisher;
  private final List<Trade> book = new ArrayList<>();
  private final Random random = new Random();

  Traffic(Site site) {
    this.site = site;
    this.west = List.of(Actor.of(site, "charterer"), Actor.of(site, "miller"));
    this.east = List.of(Actor.of(site, "shipowner"), Actor.of(site, "tanker-pool"));
    this.publisher = Actor.of(site, "publisher");
  }

  /** Lets the desks trade unasked, and gives each index a value and two of them a curve. */
  void begin() {
    trust(west, east);
    trust(east, west);
    var fixings = PostFixings.newBuilder();
    for (Product product : PRODUCTS) {
      fixings
          .addValuesBuilder()
          .setIndex(product.index)
          .setDate(LocalDate.now(ZoneOffset.UTC).toString())
          .setUnit(product.unit)
          .setValue(product.price);
    }
    publisher.run(Request.newBuilder().setPostFixings(fixings));
    postCurve(1);
    postCurve(0);
  }

  /** A year of seasons, within 3% of the usual prices so that trust still takes the trades. */
  private void postCurve(int daysAgo) {
    LocalDate date = LocalDate.now(ZoneOffset.UTC).minusDays(daysAgo);
    var curve = PostCurve.newBuilder().setDate(date.toString());
    for (Product product : WITH_CURVES) {
      for (int ahead = 1; ahead <= 12; ahead++) {
        YearMonth month = YearMonth.from(date).plusMonths(ahead);
        double level = 1 - 0.025 * Math.sin(month.getMonthValue() * Math.PI / 6) - 0.005 * daysAgo;
        curve
            .addPricesBuilder()
            .setIndex(product.index)
            .setMonth(month.toString())
            .setPrice(Math.round(product.price * level / 10_00) * 10_00);
      }
    }
    publisher.run(Request.newBuilder().setPostCurve(curve));
  }

  /** Goes on until the network is stopped. A step that is refused is simply left out. */
  void run() {
    while (RunLock.isHeld(site)) {
      try {
        step();
      } catch (StatusRuntimeException nodeAway) {
        LockSupport.parkNanos(BRIEFLY.toNanos());
      }
    }
  }

  private void step() {
    long height = publisher.height();
    for (Trade due : book.stream().filter(trade -> trade.settleAt <= height).toList()) {
      var settle = SettleContract.newBuilder().setContract(due.contract).setGain(0);
      due.opener.ask(Request.newBuilder().setSettle(settle), BRIEFLY);
      book.remove(due);
    }
    if (book.size() < BOOK) {
      open(height);
      return;
    }
    Trade trade = any(book);
    var request = Request.newBuilder();
    if (random.nextInt(40) == 0) {
      request.getHandOffBuilder().setId(trade.contract);
    } else {
      request
          .getUpdateBuilder()
          .setContract(trade.contract)
          .getOperationBuilder()
          .setMark(near(trade.product));
    }
    trade.opener.ask(request, BRIEFLY);
    LockSupport.parkNanos(PAUSE.toNanos());
  }

  private void open(long height) {
    // A hand-off moves hubs' money the way that its contract runs, so trades run both ways.
    boolean eastward = random.nextBoolean();
    Actor opener = any(eastward ? west : east);
    Product product = any(PRODUCTS);
    long lots = 1 + random.nextInt(product.mostLots);
    long collateral = lots * product.price / 5;
    String month = YearMonth.now(ZoneOffset.UTC).plusMonths(random.nextInt(2, 5)).toString();
    long settleAt = height + (long) LocalNetwork.DEMO.lease() * random.nextInt(4, 30);
    var request = Request.newBuilder();
    var open =
        request
            .getOpenBuilder()
            .setPeer(any(eastward ? east : west).name())
            .setReference("T" + height + "-" + book.size());
    open.getTermsBuilder()
        .getForwardBuilder()
        .setBuyer(random.nextBoolean() ? End.FIRST : End.SECOND)
        .setIndex(product.index)
        .setPublisher(publisher.name())
        .setMonth(month)
        .setCutOff(opener.cutOffOf(month))
        .setLots(lots)
        .setUnit(product.unit)
        .setPrice(near(product))
        .setBuyerCollateral(collateral)
        .setSellerCollateral(collateral);
    Result result = opener.ask(request, BRIEFLY);
    if (result.getOutcome() == Result.Outcome.DONE) {
      book.add(new Trade(opener, product, result.getId(), settleAt));
    } else {
      LockSupport.parkNanos(BRIEFLY.toNanos());
    }
  }

  private void trust(List<Actor> desks, List<Actor> others) {
    for (Actor desk : desks) {
      var policy = PartyPolicy.newBuilder().setTrustLimit(TRUST_LIMIT);
      policy.getTrustPublishersBuilder().addParties(publisher.name());
      others.forEach(other -> policy.getTrustedBuilder().addParties(other.name()));
      desk.run(Request.newBuilder().setSetPolicy(policy));
    }
  }

  /** Within 4% of the usual price, in tens of dollars. */
  private long near(Product product) {
    return product.price * random.nextInt(960, 1041) / 1000 / 10_00 * 10_00;
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
