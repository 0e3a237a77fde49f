package org.keelrow.node.api.access;

import static java.util.Objects.requireNonNull;

import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Deal;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.contract.StepCost;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.Market;
import org.keelrow.rules.StripOperation;
import org.keelrow.rules.StripRules;
import org.keelrow.rules.StripState;
import org.keelrow.rules.StripTerms;

/**
 * Keeps a trading token from paying its party's money away. It deals only in forwards, and each
 * deal counts against its daily limit for the most that it could cost with accomplices at the other
 * end and at the hubs. For an open that is all the party's collateral, since the accomplice could
 * be the publisher too.
 *
 * <p>The measure is {@link StepCost}. The party applies it when it takes a deal, and keeps the
 * count.
 */
public record TradingLimits(Params params, boolean anyPrice) {
  private static final long BAND_PPM = Policy.DEFAULT.trading().markBandPpm();
  private static final String TOO_BAD =
      "is over 10% worse than the published one, which needs the role ADMIN";

  public static boolean applyTo(Caller caller) {
    return caller.token().getRole() == Role.TRADING;
  }

  public static TokenLimit of(Host host, Caller caller) {
    AccessToken token = caller.token();
    return new TokenLimit(
        token.getId(),
        token.getDailyLimit() - caller.earlierUse().total(System.currentTimeMillis()),
        new TradingLimits(host.network().params(), token.getAnyPrice())::weigh);
  }

  /** The token with its use of its limit, which is absent unless this copy has its party. */
  public static AccessToken withUse(Host host, Caller caller) {
    AccessToken token = caller.token();
    if (!applyTo(caller) || host.state() != Host.State.SERVING) {
      return token;
    }
    Integer account = host.directory().accountNamed(token.getParty());
    if (account == null || !host.accounts().contains(account)) {
      return token;
    }
    long saved = host.views(account).tokenUse(token.getId(), host.health().height());
    long earlier = caller.earlierUse().total(System.currentTimeMillis());
    return token.toBuilder().setAtRisk(saved + earlier).build();
  }

  /** Refuses a blotter's row at a price at which the token could not open its trade. */
  public static void weighRow(
      Caller caller, String id, StripTerms terms, boolean buying, Fixings fixings) {
    Side end = buying ? terms.first().buyer() : terms.first().buyer().other();
    Refusal.FORBIDDEN.unless(
        caller.token().getAnyPrice() || !new Market(terms, fixings, BAND_PPM).isOpenAgainst(end),
        "the price of " + Inputs.quoted(id) + " " + TOO_BAD);
  }

  private long weigh(Deal deal) {
    if (!deal.costsOnlyKnownInterest()) {
      Refusal.FORBIDDEN.unless(
          StripRules.isStripOrForward(deal.terms().rules()),
          "a trading token deals only in forwards; this needs the role ADMIN");
      Refusal.FORBIDDEN.unless(
          anyPrice || isWithinTheBand(deal, requireNonNull(deal.step())), "the price " + TOO_BAD);
    }
    return StepCost.of(deal, params).total();
  }

  /** A change of collateral has no price, and counts against the limit for all that it moves. */
  private static boolean isWithinTheBand(Deal deal, Step step) {
    Market market = new Market(StripTerms.of(deal.terms().params()), deal.fixings(), BAND_PPM);
    if (deal.opens()) {
      return !market.isOpenAgainst(deal.side());
    }
    if (deal.effect().gainOf(deal.side()) >= 0) {
      return true;
    }
    StripState now = StripState.of(deal.version().state());
    return step.kind() == Step.Kind.SETTLE
        ? market.hasGain(now, step.gain())
        : deal.rules().changesOnlyCollateral(step.operation())
            || market.has(now, StripOperation.of(step.operation()));
  }
}
