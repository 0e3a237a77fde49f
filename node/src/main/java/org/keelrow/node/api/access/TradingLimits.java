package org.keelrow.node.api.access;

import com.google.common.math.LongMath;
import org.keelrow.api.v1.AccessToken;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.node.Host;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.AskEffect;
import org.keelrow.protocol.command.Deal;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.StripOperation;
import org.keelrow.rules.StripRules;

/**
 * Keeps a trading token from paying its party's money away. It deals only in forwards, and each
 * deal counts against its daily limit for the most that it could cost with accomplices at the other
 * end and at the hubs. For an open that is all the party's collateral, since the accomplice could
 * be the publisher too.
 *
 * <p>This is only the measure. The party applies it when it takes a deal, and keeps the count.
 */
public record TradingLimits(long blockMs, boolean anyPrice) {
  private static final long BAND_PPM = Policy.DEFAULT.trading().markBandPpm();

  public static boolean applyTo(Caller caller) {
    return caller.token().getRole() == Role.TRADING;
  }

  public static TokenLimit of(Host host, Caller caller) {
    AccessToken token = caller.token();
    return new TokenLimit(
        token.getId(),
        token.getDailyLimit() - caller.earlierUse().total(System.currentTimeMillis()),
        new TradingLimits(host.network().params().blockMs(), token.getAnyPrice())::weigh);
  }

  /** The token with its use of its limit, which a node that does not serve yet leaves out. */
  public static AccessToken withUse(Host host, Caller caller) {
    AccessToken token = caller.token();
    if (!applyTo(caller) || host.health().state() != Host.State.SERVING) {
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

  public static long interest(long cents, long ratePpm, long blocks, long blockMs) {
    return Interest.cents(Math.max(0, cents), ratePpm, Math.max(0, blocks), blockMs);
  }

  private long weigh(Deal deal) {
    Step step = deal.step();
    Blob params = deal.terms().params();
    long life = deal.rules().latestMaturity(params) - deal.height();
    long dearer =
        LongMath.saturatedAdd(
            interest(deal.principal(), deal.risePpm(), life, blockMs),
            interest(deal.principal(), deal.ratePpm(), deal.spareBlocks(), blockMs));
    boolean opens = deal.version().lease().isZero();
    if (step == null || (step.isPathOnly() && !opens)) {
      return dearer;
    }
    Refusal.FORBIDDEN.unless(
        StripRules.isStripOrForward(deal.terms().rules()),
        "a trading token deals only in forwards; this needs the role ADMIN");
    AskEffect effect = AskEffect.of(deal.rules(), params, deal.version(), step, deal.fixings());
    long added = effect.stakes().total() - effect.stakesBefore().total();
    long hubs = LongMath.saturatedAdd(dearer, interest(added, deal.ratePpm(), life, blockMs));
    return LongMath.saturatedAdd(
        hubs, effect.raised(deal.side()) + (opens ? 0 : givenUp(deal, step, effect)));
  }

  private long givenUp(Deal deal, Step step, AskEffect effect) {
    Side own = deal.side();
    long conceded = Math.max(0, -effect.gainOf(own));
    boolean settles = step.kind() == Step.Kind.SETTLE;
    if (!settles
        && StripOperation.of(step.operation()).operation() instanceof ForwardOperation.Collateral) {
      // What the other end takes out can no longer be won.
      return Math.max(conceded, effect.freed(own.other()));
    }
    if (conceded > 0 && !anyPrice) {
      ContractRules rules = deal.rules();
      Blob params = deal.terms().params();
      Blob state = deal.version().state();
      Refusal.FORBIDDEN.unless(
          settles
              ? rules.isFairGain(params, state, step.gain(), deal.fixings(), BAND_PPM)
              : rules.isFair(params, state, step.operation(), deal.fixings(), BAND_PPM),
          "the price is over 10% worse than the published one, which needs the role ADMIN");
    }
    return conceded;
  }
}
