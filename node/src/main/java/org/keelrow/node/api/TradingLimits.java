package org.keelrow.node.api;

import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Result;
import org.keelrow.node.Host;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.AskEffect;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.ContractView.Phase;
import org.keelrow.protocol.command.HubPrice;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.StandardRules;
import org.keelrow.rules.StripOperation;
import org.keelrow.rules.StripRules;

/**
 * Keeps a trading token from paying its party's money away. It deals only in forwards, and each
 * deal counts against its daily limit for the most that it could cost with an accomplice at the
 * other end. For an open that is all the party's collateral, since the accomplice could be the
 * publisher too.
 */
record TradingLimits(Host host) {
  private static final long BAND_PPM = Policy.DEFAULT.trading().markBandPpm();
  private static final long DEAREST_PPM =
      LeaseTerms.MAX_HUBS * Policy.DEFAULT.trading().maxRatePpm();
  private static final Set<Phase> OVER = Set.of(Phase.SETTLED, Phase.ENDED, Phase.FAILED);

  static boolean applyTo(Caller caller) {
    return caller.token().getRole() == Role.TRADING;
  }

  /** Counts again what the audit trail shows, so that a restart renews no limit. */
  static void restore(AuditEntry entry, @Nullable Caller caller) {
    if (caller == null || !applyTo(caller) || entry.getKey() == 0) {
      return;
    }
    if (entry.getOutcome() == Result.Outcome.FAILED) {
      caller.use().giveBack(entry.getKey());
    } else {
      caller.use().add(entry.getKey(), entry.getAtRisk(), entry.getTimeMs());
    }
  }

  /** Refuses what the token may not do. Returns what this adds to its use of its limit. */
  long admit(Caller caller, int account, Command command, long key) {
    boolean repeat = caller.use().has(key);
    if (repeat && !(command instanceof Command.Decide)) {
      return 0;
    }
    long risk =
        switch (command) {
          case Command.Open open -> {
            forward(open.rules());
            Amounts stakes = TermsMapping.stakesOf(open);
            yield Math.max(stakes.first(), interestOn(stakes.total()));
          }
          case Command.Reroute reroute -> newPrice(view(account, reroute.contract()), DEAREST_PPM);
          case Command.AcceptRate accept ->
              newPrice(view(account, accept.contract()), accept.ratePpm());
          case Command.Update update ->
              ownStep(
                  caller, view(account, update.contract()), Step.Kind.APPLY, update.operation(), 0);
          case Command.Settle settle -> {
            ContractView view = view(account, settle.contract());
            forward(view.terms().rules());
            Long gain = settle.gain();
            // The party refuses a forward's settlement with no gain.
            yield gain == null ? 0 : ownStep(caller, view, Step.Kind.SETTLE, Blob.EMPTY, gain);
          }
          case Command.Decide decide when decide.approve() ->
              approval(caller, view(account, decide.contract()), decide.ask(), repeat);
          default -> -1;
        };
    return risk < 0 ? 0 : charge(caller, key, risk);
  }

  static long charge(Caller caller, long key, long cents) {
    long limit = caller.token().getDailyLimit();
    long now = System.currentTimeMillis();
    long added = caller.use().raise(key, cents, limit, now);
    if (added < 0) {
      long used = caller.use().total(now);
      throw forbidden(
          cents <= limit - used
              ? "a trading token makes at most 50,000 deals in 24 hours"
              : ("this puts %s at risk, and the token has used %s of its %s in the last 24 hours;"
                      + " the operator raises that with 'keelrow token update'")
                  .formatted(
                      Trade.dollars(cents, 1), Trade.dollars(used, 1), Trade.dollars(limit, 1)));
    }
    return added;
  }

  private long ownStep(
      Caller caller, ContractView view, Step.Kind kind, Blob operation, long gain) {
    if (!view.isOpened() && !OVER.contains(view.phase())) {
      throw new ApiError(ErrorCode.WRONG_STATE, "the contract is not open yet");
    }
    return riskOf(caller, view, new Step(view.side(), 0, kind, operation, gain, Hash.ZERO));
  }

  private long approval(Caller caller, ContractView view, long id, boolean repeat) {
    for (var ask : view.asks()) {
      if (ask.step().id() == id && ask.step().by() != view.side()) {
        return riskOf(caller, view, ask.step());
      }
    }
    if (repeat) {
      return 0;
    }
    // The party may hold an ask that is not saved yet, and that nobody has weighed.
    throw forbidden("no ask with this id waits, so a trading token cannot approve it");
  }

  private long riskOf(Caller caller, ContractView view, Step step) {
    ContractRules rules = forward(view.terms().rules());
    if (OVER.contains(view.phase())) {
      return 0;
    }
    AskEffect effect;
    Fixings fixings = host.directory().fixings();
    try {
      effect = AskEffect.of(rules, view.terms().params(), view.version(), step, fixings);
    } catch (Refused _) {
      // The party will refuse it too, unless it is a repeat of what it has done.
      return 0;
    }
    Side own = view.side();
    long staked = Math.max(0, effect.stakes().of(own) - effect.stakesBefore().of(own));
    if (!view.isOpened()) {
      return staked;
    }
    long conceded = Math.max(0, -effect.gainOf(own));
    boolean settles = step.kind() == Step.Kind.SETTLE;
    ForwardOperation operation =
        settles || step.isPathOnly() ? null : StripOperation.of(step.operation()).operation();
    if (operation instanceof ForwardOperation.Collateral) {
      // What the other end takes out can no longer be won.
      long freed = effect.stakesBefore().of(own.other()) - effect.stakes().of(own.other());
      long added = own == Side.FIRST ? effect.stakes().total() - effect.stakesBefore().total() : 0;
      return Math.max(staked + Math.max(conceded, freed), interestOn(added));
    }
    if (conceded > 0 && !caller.token().getAnyPrice()) {
      Blob params = view.terms().params();
      Blob state = view.version().state();
      if (settles
          ? !rules.isFairGain(params, state, step.gain(), fixings, BAND_PPM)
          : !rules.isFair(params, state, step.operation(), fixings, BAND_PPM)) {
        throw forbidden(
            "the price is over 10% worse than the published one, which needs the role ADMIN");
      }
    }
    return staked + conceded;
  }

  /** The first end pays a higher price from then on, and the hubs could be accomplices too. */
  private long newPrice(ContractView view, long ratePpm) {
    HubPrice price = view.price();
    return price == null ? 0 : interestOn(view.stakes().total(), ratePpm - price.acceptedPpm());
  }

  private long interestOn(long cents) {
    return interestOn(cents, DEAREST_PPM);
  }

  /** For one term. */
  private long interestOn(long cents, long ratePpm) {
    Params params = host.network().params();
    return Interest.cents(
        Math.max(0, cents), Math.max(0, ratePpm), params.lease(), params.blockMs());
  }

  private ContractView view(int account, Hash contract) {
    ContractView view = host.views(account).contract(contract);
    if (view == null) {
      throw new ApiError(ErrorCode.NOT_FOUND, "no such contract");
    }
    return view;
  }

  private static ContractRules forward(String rules) {
    if (!StripRules.isStripOrForward(rules)) {
      throw forbidden("a trading token deals only in forwards; this needs the role ADMIN");
    }
    return StandardRules.BOOK.named(rules);
  }

  private static ApiError forbidden(String why) {
    return new ApiError(ErrorCode.FORBIDDEN, why);
  }
}
