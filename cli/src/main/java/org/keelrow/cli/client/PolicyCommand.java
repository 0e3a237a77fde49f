package org.keelrow.cli.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Percent;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;
import org.keelrow.protocol.codec.In;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** What a party does unprompted. */
@Command(name = "policy", description = "Show or change what a party does unprompted")
public final class PolicyCommand implements Runnable {
  @Option(
      names = "--trust",
      paramLabel = "PARTY",
      split = ",",
      description =
          "Approve these parties' opens, unwinds and settlements within the band and the limits")
  private List<String> trust = new ArrayList<>();

  @Option(
      names = "--distrust",
      paramLabel = "PARTY",
      split = ",",
      description = "Stop trusting these")
  private List<String> distrust = new ArrayList<>();

  @Option(
      names = "--trust-anyone",
      paramLabel = "true|false",
      arity = "1",
      description = "Count every account as trusted")
  private Optional<Boolean> trustAnyone;

  @Option(
      names = "--trust-limit",
      paramLabel = "DOLLARS",
      description = "The most that all asks approved by trust may have at stake or have cost")
  private Optional<Dollars> trustLimit;

  @Option(
      names = "--trust-publishers",
      paramLabel = "PARTY",
      split = ",",
      description = "All the publishers on whose values trust may open a contract; '' for none")
  private @Nullable List<String> trustPublishers;

  @Option(
      names = "--trust-days",
      paramLabel = "N",
      description = "The most days to maturity of a contract that trust opens")
  private Optional<Integer> trustDays;

  @Option(
      names = "--trust-any-price",
      paramLabel = "true|false",
      arity = "1",
      description = "Let trust approve prices outside the band too; for load tests")
  private Optional<Boolean> trustAnyPrice;

  @Option(
      names = "--mark-band",
      paramLabel = "PERCENT",
      description = "Accept marks, and trusted parties' prices, this near the published price")
  private Optional<Percent> markBand;

  @Option(
      names = "--max-rate",
      paramLabel = "PERCENT",
      description = "The most to pay any one hub, a year")
  private Optional<Percent> maxRate;

  @Option(
      names = "--rate-rise",
      paramLabel = "PERCENT",
      description = "What a contract's hubs together may add to the rate that you accepted")
  private Optional<Percent> rateRise;

  @Option(
      names = "--reroute",
      paramLabel = "true|false",
      arity = "1",
      description = "Look for another path when a renewal fails")
  private Optional<Boolean> reroute;

  @Option(
      names = "--renew",
      paramLabel = "true|false",
      arity = "1",
      description = "As a hub, renew leases. New ones are taken either way")
  private Optional<Boolean> renew;

  @Option(names = "--budget", paramLabel = "DOLLARS", description = "The most to lend in all")
  private Optional<Dollars> budget;

  @Option(
      names = "--neighbour-cap",
      paramLabel = "DOLLARS",
      description = "The most to lend across any one neighbour")
  private Optional<Dollars> neighbourCap;

  @Option(
      names = "--cap",
      paramLabel = "PARTY=DOLLARS",
      description = "That cap, for one neighbour")
  private Map<String, Dollars> caps = new HashMap<>();

  @Option(
      names = "--uncap",
      paramLabel = "PARTY",
      split = ",",
      description = "Give these the usual cap again")
  private List<String> uncap = new ArrayList<>();

  @Option(
      names = "--unarmed-cap",
      paramLabel = "N",
      description = "The most half-installed leases from one neighbour")
  private Optional<Integer> unarmedCap;

  @Option(
      names = "--silent-hub",
      paramLabel = "TIME",
      description =
          "Close the channel with a hub that is silent this long, such as 1h; 0s is never")
  private Optional<Duration> silentHub;

  @Option(
      names = "--rebalance",
      paramLabel = "DOLLARS",
      arity = "2",
      description =
          "Keep the free balance of each channel that you funded between these; 0 0 is off")
  private List<Dollars> rebalance = new ArrayList<>();

  @Option(
      names = "--fund",
      paramLabel = "PARTY=LOW:HIGH",
      description =
          "Those marks, for one neighbour. A channel with such a hub is opened again whoever closed it. 0:0 is off")
  private Map<String, PartyPolicy.Marks> fund = new HashMap<>();

  @Option(
      names = "--unfund",
      paramLabel = "PARTY",
      split = ",",
      description = "Drop these neighbours' own marks")
  private List<String> unfund = new ArrayList<>();

  @Option(
      names = "--match",
      paramLabel = "DOLLARS",
      description = "As a hub, match a newcomer's deposit up to this; 0 is off")
  private Optional<Dollars> match;

  @Option(
      names = "--match-share",
      paramLabel = "PERCENT",
      description = "The part of your spare funds that all matches may take")
  private Optional<Percent> matchShare;

  @Option(
      names = "--reopen",
      paramLabel = "true|false",
      arity = "1",
      description = "Open and fund again a channel that a hub's absence closed")
  private Optional<Boolean> reopen;

  @Option(
      names = "--sweep",
      paramLabel = "TREASURY:KEEP",
      description = "Transfer the account's spare funds above KEEP to a treasury; 'off' stops")
  private Optional<PartyPolicy.Sweep> sweep;

  @Option(
      names = "--second-approval",
      paramLabel = "DOLLARS:ID:ID",
      description =
          "Beyond this much in 24 hours, and to change policy or tokens, need a second of these admin tokens; 'off' ends that")
  private Optional<PartyPolicy.SecondApproval> secondApproval;

  @Mixin private Order order;

  /** Reads {@code DOLLARS:ID:ID}, with any more ids. */
  public static PartyPolicy.SecondApproval parseSecondApproval(String text) {
    List<String> parts = List.of(text.split(":", -1));
    if (text.equals("off")) {
      return PartyPolicy.SecondApproval.getDefaultInstance();
    } else if (parts.size() < 3) {
      throw new TypeConversionException(
          "'" + text + "' is not an amount and the ids of two or more tokens, with colons between");
    }
    return PartyPolicy.SecondApproval.newBuilder()
        .setAbove(Dollars.parse(parts.getFirst()).cents())
        .addAllApprovers(parts.subList(1, parts.size()))
        .build();
  }

  /** Reads {@code TREASURY:KEEP}. */
  public static PartyPolicy.Sweep parseSweep(String text) {
    String[] pair = text.split(":", -1);
    if (text.equals("off")) {
      return PartyPolicy.Sweep.getDefaultInstance();
    } else if (pair.length != 2 || pair[0].isEmpty()) {
      throw new TypeConversionException(
          "'" + text + "' is not a treasury and an amount, such as acme-treasury:500,000");
    }
    return PartyPolicy.Sweep.newBuilder()
        .setTreasury(pair[0])
        .setKeep(Dollars.parse(pair[1]).cents())
        .build();
  }

  /** Reads {@code LOW:HIGH}. */
  public static PartyPolicy.Marks parseMarks(String text) {
    String[] pair = text.split(":", -1);
    if (pair.length != 2) {
      throw new TypeConversionException("'" + text + "' is not two marks, such as 100,000:500,000");
    }
    return PartyPolicy.Marks.newBuilder()
        .setLow(Dollars.parse(pair[0]).cents())
        .setHigh(Dollars.parse(pair[1]).cents())
        .build();
  }

  @Override
  public void run() {
    Session session = order.session();
    Times times = session.times();
    PartyPolicy change = change(times);
    if (change.hasTrust() || change.hasCap() || change.hasUncap()) {
      order.resumeOtherForm(
          "Asking again will not tell, but 'keelrow policy' shows what is in force.");
    }
    if (!change.equals(PartyPolicy.getDefaultInstance())) {
      order.send(Request.newBuilder().setSetPolicy(change), _ -> "Saved.");
      if (session.json()) {
        return;
      }
    }
    PartySummary summary = session.summary();
    session.print(
        summary.getPolicy(), screen -> screen.show(facts(summary, isForHubs(change), times)));
  }

  private PartyPolicy change(Times times) {
    var change = PartyPolicy.newBuilder();
    trustAnyone.ifPresent(change::setTrustAnyone);
    trustLimit.map(Dollars::cents).ifPresent(change::setTrustLimit);
    trustDays.ifPresent(change::setTrustDays);
    trustAnyPrice.ifPresent(change::setTrustAnyPrice);
    if (trustPublishers != null) {
      change
          .getTrustPublishersBuilder()
          .addAllParties(trustPublishers.stream().filter(name -> !name.isEmpty()).toList());
    }
    markBand.map(Percent::ppm).ifPresent(change::setMarkBandPpm);
    rateRise.map(Percent::ppm).ifPresent(change::setRateRisePpm);
    maxRate.map(Percent::ppm).ifPresent(change::setMaxRatePpm);
    reroute.ifPresent(change::setReroute);
    renew.ifPresent(change::setRenew);
    budget.map(Dollars::cents).ifPresent(change::setBudget);
    neighbourCap.map(Dollars::cents).ifPresent(change::setNeighbourCap);
    unarmedCap.ifPresent(change::setUnarmedCap);
    silentHub.map(times::blocksIn).ifPresent(change::setSilentHubBlocks);
    if (!trust.isEmpty() || !distrust.isEmpty()) {
      change.getTrustBuilder().addAllParties(trust);
      change.getDistrustBuilder().addAllParties(distrust);
    }
    if (!caps.isEmpty() || !uncap.isEmpty()) {
      caps.forEach(
          (neighbour, cap) -> change.getCapBuilder().putByNeighbour(neighbour, cap.cents()));
      change.getUncapBuilder().addAllParties(uncap);
    }
    if (!rebalance.isEmpty()) {
      change
          .setRebalanceLow(rebalance.getFirst().cents())
          .setRebalanceHigh(rebalance.getLast().cents());
    }
    if (!fund.isEmpty() || !unfund.isEmpty()) {
      change.getFundBuilder().putAllByNeighbour(fund);
      change.getUnfundBuilder().addAllParties(unfund);
    }
    match.map(Dollars::cents).ifPresent(change::setMatchLimit);
    matchShare.map(Percent::ppm).ifPresent(change::setMatchSharePpm);
    reopen.ifPresent(change::setReopen);
    sweep.ifPresent(change::setSweep);
    secondApproval.ifPresent(change::setSecondApproval);
    return change.build();
  }

  private static boolean isForHubs(PartyPolicy change) {
    return change.hasRenew()
        || change.hasBudget()
        || change.hasNeighbourCap()
        || change.hasCap()
        || change.hasUncap()
        || change.hasUnarmedCap()
        || change.hasMatchLimit()
        || change.hasMatchSharePpm()
        || change.hasSilentHubBlocks();
  }

  private static Table facts(PartySummary summary, boolean lendingChanged, Times times) {
    PartyPolicy policy = summary.getPolicy();
    List<String> trusted = policy.getTrusted().getPartiesList();
    Table facts =
        Table.facts()
            .row(
                "Approves unasked",
                policy.getTrustAnyone()
                    ? "anyone"
                    : trusted.isEmpty() ? "nobody" : String.join(", ", trusted))
            .row(
                "Trust may risk",
                "%s, of which %s is at stake or lost"
                    .formatted(limit(policy.getTrustLimit()), Dollars.of(summary.getTrustUsed())))
            .row("Trust opens", opens(policy))
            .any("Trust takes", policy.getTrustAnyPrice() ? "any price" : "")
            .row("Accepts marks within", Percent.of(policy.getMarkBandPpm()))
            .row("Pays a hub at most", Percent.of(policy.getMaxRatePpm()) + " a year")
            .row("Allows a price to rise by", Percent.of(policy.getRateRisePpm()) + " a year")
            .row("If a renewal fails", policy.getReroute() ? "looks for another path" : "hands off")
            .row("Rebalances", between(policy.getRebalanceLow(), policy.getRebalanceHigh()));
    new TreeMap<>(policy.getFunding().getByNeighbourMap())
        .forEach(
            (neighbour, marks) ->
                facts.row("Rebalances " + neighbour, between(marks.getLow(), marks.getHigh())));
    facts.row("Reopens with a hub that is back", policy.getReopen() ? "yes" : "no");
    if (policy.hasSweep()) {
      facts.row(
          "Sweeps",
          "spare funds above %s to %s"
              .formatted(Dollars.of(policy.getSweep().getKeep()), policy.getSweep().getTreasury()));
    }
    if (policy.hasSecondApproval()) {
      PartyPolicy.SecondApproval guard = policy.getSecondApproval();
      facts.row(
          "Needs a second approval",
          "beyond %s in 24 hours, from token %s"
              .formatted(
                  Dollars.of(guard.getAbove()), String.join(" or ", guard.getApproversList())));
    }
    if (lendingChanged || HubCommands.isHub(summary)) {
      facts.row(
          "Renews leases",
          policy.getDraining() ? "no, it is draining" : policy.getRenew() ? "yes" : "no");
      facts
          .row("Lends in all", limit(policy.getBudget()))
          .row("Lends a neighbour", limit(policy.getNeighbourCap()));
      new TreeMap<>(policy.getCaps().getByNeighbourMap())
          .forEach((neighbour, cap) -> facts.row("Lends " + neighbour, limit(cap)));
      facts.row(
          "Matches a newcomer",
          policy.getMatchLimit() == 0
              ? "no"
              : "%s, and all with %s of its spare funds"
                  .formatted(limit(policy.getMatchLimit()), Percent.of(policy.getMatchSharePpm())));
      facts.row("Unarmed leases a neighbour", Words.number(policy.getUnarmedCap()));
      facts.row(
          "Leaves a silent hub",
          policy.getSilentHubBlocks() == 0
              ? "never"
              : "after " + times.blocks(policy.getSilentHubBlocks()));
    }
    return facts;
  }

  private static String between(long low, long high) {
    return high == 0 ? "no" : "to between " + Dollars.of(low) + " and " + Dollars.of(high);
  }

  private static String opens(PartyPolicy policy) {
    List<String> publishers = policy.getTrustPublishers().getPartiesList();
    return publishers.isEmpty()
        ? "no forward, until --trust-publishers names a publisher"
        : "forwards published by %s that mature within %s"
            .formatted(String.join(", ", publishers), Words.count(policy.getTrustDays(), "day"));
  }

  private static String limit(long cents) {
    return cents >= In.MAX_CENTS ? "no limit" : "up to " + Dollars.of(cents);
  }
}
