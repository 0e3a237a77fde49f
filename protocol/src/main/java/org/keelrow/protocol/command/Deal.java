package org.keelrow.protocol.command;

import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Fixings;
import org.keelrow.protocol.rules.MarginRules;

/**
 * A step that a party is about to ask for, approve or sign, with the state on which it does so.
 *
 * @param side the party's end
 * @param step null if only the hubs' price changes
 */
public record Deal(
    ContractTerms terms,
    ContractRules rules,
    Side side,
    ContractVersion version,
    @Nullable Step step,
    Loan loan,
    long height,
    Fixings fixings) {
  /**
   * What the party pays the hubs for.
   *
   * @param lent the total of the contract's largest lease, or of one that a higher price would
   *     reach
   * @param ratePpm the most that the hubs may charge now
   * @param nextPpm the same after the deal, and no less than now
   * @param restarts whether the deal starts the interest again, which a hand-off has ended
   */
  public record Loan(long lent, long ratePpm, long nextPpm, boolean restarts) {
    /** For the second end, which pays nothing. */
    public static final Loan NONE = new Loan(0, 0, 0, false);
  }

  public boolean opens() {
    return version.lease().isZero();
  }

  /**
   * Whether all that it can cost is the interest on the collateral as it is now. That is not so for
   * a higher price in a portfolio, whose stakes grow with no person.
   */
  public boolean costsOnlyKnownInterest() {
    return (step == null || (step.isPathOnly() && !opens()))
        && !(rules instanceof MarginRules && loan.nextPpm > loan.ratePpm);
  }

  /** Only for a deal that has a step. Throws as the rules do, if they refuse that. */
  public AskEffect effect() {
    return AskEffect.of(rules, terms.params(), version, Objects.requireNonNull(step), fixings);
  }
}
