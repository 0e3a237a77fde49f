package org.keelrow.protocol.party.contract;

import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.AskEffect;
import org.keelrow.protocol.command.Deal;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.protocol.rules.ContractRules;

/**
 * The most that a step can cost one end, in cents. Nothing else works that out: trust and tokens
 * count it, a person who approves is shown it, and {@link Consents} holds the signature to it.
 *
 * @param staked what the end puts up
 * @param exposed a gain that was final, and that the end could then lose again
 * @param conceded what it gives up at the worst price that may still stand, or can no longer win
 * @param interest what it may pay the hubs because of the step, until its last mandate ends
 */
public record StepCost(long staked, long exposed, long conceded, long interest) {
  /** Throws as the rules do, if they refuse the step. */
  public static StepCost of(Deal deal, Params params) {
    Deal.Loan loan = deal.loan();
    Step step = deal.step();
    long life = lentFor(deal.rules(), deal.terms().params(), deal.height(), params);
    long dearer = interest(loan.lent(), loan.nextPpm() - loan.ratePpm(), life, params);
    if (step == null) {
      return new StepCost(0, 0, 0, dearer);
    }
    AskEffect effect = deal.effect();
    long lent = effect.stakes().total();
    long interest = 0;
    if (deal.opens() || loan.restarts()) {
      interest = interestOfNewLoan(lent, loan.nextPpm(), life, params);
    } else if (step.kind() == Step.Kind.MOVE) {
      interest =
          dearer
              + interest(lent - effect.stakesBefore().total(), loan.nextPpm(), life, params)
              + interestOfSleepersSpare(Math.max(lent, loan.lent()), loan.nextPpm(), life, params);
    } else if (!effect.stakes().equals(effect.stakesBefore())) {
      // The node then moves to a lease of the new size, and both earn until the old one closes.
      interest = interestOfSleepersSpare(lent, loan.nextPpm(), life, params);
    }
    long staked = effect.staked(deal.side());
    return new StepCost(
        staked, effect.raised(deal.side()) - staked, conceded(deal, step, effect), interest);
  }

  /** The interest of an open, also of one whose terms are so far only a blotter's row. */
  public static long interestOfNewLoan(long lent, long ratePpm, long blocks, Params params) {
    return interest(lent, ratePpm, blocks, params)
        + interestOfSleepersSpare(lent, ratePpm, blocks, params);
  }

  /**
   * For how many more blocks hubs may lend: to the latest maturity, or as far as mandates reach.
   */
  public static long lentFor(ContractRules rules, Blob terms, long height, Params params) {
    long mandated = rules.maturity(terms) - height + new Margins(params).mandatePastMaturity();
    return Math.max(mandated, rules.latestMaturity(terms) - height);
  }

  /** What a lease that backs nothing can earn, until all the waits for its end have run out. */
  static long interestOfSpareLease(long lent, long ratePpm, Params params) {
    return interest(lent, ratePpm, 2 * new Margins(params).stakeWait(), params);
  }

  /** The same if both ends switch off first, so that it runs on by its mandates. */
  private static long interestOfSleepersSpare(long lent, long ratePpm, long life, Params params) {
    long blocks = Math.min(life, new Margins(params).mandate());
    return Math.max(
        interestOfSpareLease(lent, ratePpm, params), interest(lent, ratePpm, blocks, params));
  }

  public long total() {
    return staked + exposed + conceded + interest;
  }

  private static long conceded(Deal deal, Step step, AskEffect effect) {
    if (deal.opens() || step.isPathOnly()) {
      return 0; // Whatever an open's price gives up comes out of its stake.
    }
    long givenUp = Math.clamp(-effect.gainOf(deal.side()), 0, In.MAX_CENTS);
    // What the other end takes out of a position that stays as it is can no longer be won.
    return step.kind() != Step.Kind.SETTLE && deal.rules().changesOnlyCollateral(step.operation())
        ? Math.max(givenUp, effect.freed(deal.side().other()))
        : givenUp;
  }

  private static long interest(long cents, long ratePpm, long blocks, Params params) {
    return Interest.cents(Math.max(0, cents), ratePpm, Math.max(0, blocks), params.blockMs());
  }
}
