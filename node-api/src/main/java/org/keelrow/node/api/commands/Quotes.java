package org.keelrow.node.api.commands;

import static java.util.Objects.requireNonNullElse;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.api.v1.OpenContract;
import org.keelrow.api.v1.Quote;
import org.keelrow.api.v1.QuoteQuery;
import org.keelrow.node.Host;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.books.ForwardReport;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.PathRoom;
import org.keelrow.node.api.common.PortfolioMapping;
import org.keelrow.node.api.common.QuotedPath;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Summary;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.party.contract.Paths;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.Market;
import org.keelrow.rules.PortfolioDoubts;
import org.keelrow.rules.PortfolioRules;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.StripRules;
import org.keelrow.rules.StripTerms;

/** What a contract would cost, through hubs that answer. Nothing is signed or reserved. */
public record Quotes(Host host, Names names, QuotedRates quoted, Caller caller) {
  /** One transaction hands off, one shows the lease's signatures, and one pays the pot. */
  private static final int HAND_OFF_TRANSACTIONS = 3;

  public Quote quote(int account, Summary summary, QuoteQuery query) {
    Command.Open open =
        CommandMapping.open(
            OpenContract.newBuilder()
                .setPeer(query.getPeer())
                .setTerms(query.getTerms())
                .setRoute(query.getRoute())
                .build(),
            Ask.Scope.USUAL,
            account,
            names,
            host.network().params());
    ContractRules rules = StandardRules.BOOK.named(open.rules());
    Amounts stakes = TermsMapping.stakesOf(open);
    Params params = host.network().params();
    long maturity = rules.maturity(open.params());
    long life = maturity - summary.height();
    Inputs.require(life > 0, "the maturity has passed: the height is " + summary.height());
    long term = Math.min(life, params.lease());
    Quote.Builder quote =
        Quote.newBuilder()
            .setStakes(TermsMapping.split(stakes))
            .setMaturity(maturity)
            .setLatestMaturity(rules.latestMaturity(open.params()))
            .setTermBlocks(term)
            .setTerms(Math.ceilDiv(life, term))
            .setHandOffFees(HAND_OFF_TRANSACTIONS * params.fee())
            .setHandOffBond(params.bond());
    StripTerms forward =
        StripRules.isStripOrForward(open.rules()) ? StripTerms.of(open.params()) : null;
    long lentFor = forward == null ? life : averageLife(forward, summary.height());
    long mandated =
        host.directory().edition().hasMandates() ? new Margins(params).longestMandate(life) : 0;
    quote.setMandateBlocks(mandated);
    long maxRatePpm = summary.policy().trading().maxRatePpm();
    QuotedPath path = path(account, open, summary);
    for (int hub : path.hubs()) {
      long ratePpm = rateOf(hub, stakes.total(), maxRatePpm);
      Quote.Hub.Builder line =
          quote
              .addPathBuilder()
              .setHub(names.ref(hub))
              .setRatePpm(ratePpm)
              .setInterestPerTerm(interest(stakes.total(), ratePpm, term))
              .setInterestForLife(interest(stakes.total(), ratePpm, lentFor));
      quote.setInterestPerTerm(quote.getInterestPerTerm() + line.getInterestPerTerm());
      quote.setInterestReserve(
          quote.getInterestReserve()
              + interest(stakes.total(), ratePpm, Math.max(mandated, params.lease())));
      quote.setInterestForLife(quote.getInterestForLife() + line.getInterestForLife());
    }
    long priceNow = quote.getPathList().stream().mapToLong(Quote.Hub::getRatePpm).sum();
    long heldTo =
        Math.min(priceNow, requireNonNullElse(quoted.get(caller, account, open), priceNow));
    if (!query.getKeepEarlier()) {
      quoted.put(caller, account, open, priceNow);
    }
    quote.setAcceptRatePpm(query.getKeepEarlier() ? heldTo : priceNow);
    List<String> warnings = new ArrayList<>();
    for (int hub : path.silent()) {
      warnings.add(
          names.nameOf(hub)
              + " does not answer"
              + (path.hubs().contains(hub) ? ", so the open may fail" : ", and is left out"));
    }
    for (int hub : passedOver(account, open, summary, path)) {
      warnings.add(
          names.nameOf(hub)
              + " is left out, since a lease through it has lately run out of time; name it with --via to try it again");
    }
    if (heldTo < priceNow && !warnings.isEmpty()) {
      warnings.add(
          "a cheaper quote still holds your open, so name this price with --accept-rate or"
              + " accept_rate_ppm");
    }
    List<String> shortages =
        roomFor(account, open).shortages(path.hubs(), open.peer(), quote.getInterestPerTerm());
    if (!shortages.isEmpty()) {
      warnings.addFirst("this path has no room: " + String.join("; ", shortages));
    }
    if (forward != null) {
      warnings.add(
          new ForwardReport(forward, host.directory().datedFixings(params.blockMs()))
              .warning(account, open.peer()));
      forward.first().newestFixing(host.directory().fixings()).ifPresent(quote::setIndex);
      Market.forPeople(forward, host.directory().fixings())
          .curvePrice(null)
          .ifPresent(quote::setCurve);
      quote.setBuyerRunsOutAt(forward.opening().whole().buyerRunsOutAt(forward.first()));
      quote.setSellerRunsOutAt(forward.opening().whole().sellerRunsOutAt(forward.first()));
    }
    if (rules instanceof PortfolioRules) {
      warnings.add(
          new PortfolioDoubts(
                  PortfolioTerms.of(open.params()), host.directory().datedFixings(params.blockMs()))
              .ofOpen(PortfolioMapping.usualDay(params.blockMs())));
    }
    warnings.remove("");
    return quote.setWarning(String.join("; ", warnings)).build();
  }

  /** Each month's equal share of the collateral is freed when it matures. */
  private static long averageLife(StripTerms terms, long height) {
    return (long)
        terms.months().stream()
            .mapToLong(month -> Math.max(0, month.cutOff() - height))
            .average()
            .orElseThrow();
  }

  private QuotedPath path(int account, Command.Open open, Summary summary) {
    List<Integer> via = open.route().via();
    if (!via.isEmpty()) {
      requireChannels(account, open, via);
      return QuotedPath.find(
          hub -> host.answers(account, hub), silent -> silent.isEmpty() ? via : List.of());
    }
    QuotedPath path =
        QuotedPath.best(
            roomFor(account, open), open.peer(), summary, hub -> host.answers(account, hub));
    if (path.hubs().isEmpty()) {
      throw Refusal.NO_PATH.because(
          "no path of hubs can carry this contract" + whyNoPath(account, open, summary));
    }
    return path;
  }

  /** What the path of a tiny contract lacks, if there is one. */
  private String whyNoPath(int account, Command.Open open, Summary summary) {
    List<Integer> hubs =
        Paths.cheapest(
            host.directory(),
            account,
            open.peer(),
            new Amounts(1, 1),
            summary.policy().trading().maxRatePpm(),
            _ -> false,
            _ -> false);
    List<String> shortages =
        hubs.isEmpty() ? List.of() : roomFor(account, open).shortages(hubs, open.peer(), 0);
    return shortages.isEmpty() ? "" : ": " + shortages.getFirst();
  }

  private PathRoom roomFor(int account, Command.Open open) {
    return new PathRoom(host, names, account, TermsMapping.stakesOf(open));
  }

  /** The hubs that the quote would name, had no lease through them run out of time. */
  private List<Integer> passedOver(
      int account, Command.Open open, Summary summary, QuotedPath path) {
    if (summary.stalls().isEmpty() || !open.route().via().isEmpty()) {
      return List.of();
    }
    return QuotedPath.cheapest(
            roomFor(account, open), open.peer(), summary, path.silent(), _ -> false)
        .stream()
        .filter(hub -> summary.doubts(hub, open.peer()) && !path.hubs().contains(hub))
        .toList();
  }

  private void requireChannels(int account, Command.Open open, List<Integer> hubs) {
    for (int hop = 0; hop <= hubs.size(); hop++) {
      int left = hop == 0 ? account : hubs.get(hop - 1);
      int right = hop == hubs.size() ? open.peer() : hubs.get(hop);
      Refusal.NO_PATH.unless(
          host.directory().neighbours(left).containsKey(right),
          names.nameOf(left) + " has no open channel with " + names.nameOf(right));
    }
  }

  private long rateOf(int hub, long total, long maxRatePpm) {
    Profile.Offer offer = host.directory().offer(hub);
    if (offer == null || !offer.lends(total)) {
      throw Refusal.NO_PATH.because(names.nameOf(hub) + " does not offer a lease of this size");
    }
    Refusal.DECLINED.unless(
        offer.ratePpm() <= maxRatePpm,
        names.nameOf(hub) + " asks for more than this party's max_rate_ppm");
    return offer.ratePpm();
  }

  private long interest(long total, long ratePpm, long blocks) {
    return Interest.cents(total, ratePpm, blocks, host.network().params().blockMs());
  }
}
