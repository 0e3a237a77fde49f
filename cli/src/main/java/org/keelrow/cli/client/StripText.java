package org.keelrow.cli.client;

import java.time.YearMonth;
import java.util.List;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.Operation;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Times;
import org.keelrow.cli.text.Words;

/** A strip's months in words. */
final class StripText {
  private StripText() {}

  static boolean isStrip(Contract contract) {
    return contract.getTerms().getForward().getLaterCutOffsCount() > 0;
  }

  /** Which months an operation acts on. Empty for a single forward. */
  static String scope(Contract contract, Operation operation) {
    return !isStrip(contract)
        ? ""
        : operation.getMonth().isEmpty()
            ? " in each month that has lots"
            : " in " + operation.getMonth();
  }

  /** The named month or, with no name, each that has lots. A single forward is its own month. */
  static List<ForwardPosition> months(ForwardPosition whole, String named) {
    return whole.getMonthsCount() == 0
        ? List.of(whole)
        : whole.getMonthsList().stream()
            .filter(
                month ->
                    named.isEmpty()
                        ? month.getPosition().getLots() > 0
                        : month.getMonth().equals(named))
            .map(ForwardPosition.Month::getPosition)
            .toList();
  }

  static void addMonths(Table facts, Contract contract, Times times) {
    Forward terms = contract.getTerms().getForward();
    List<ForwardPosition.Month> months = contract.getState().getForward().getMonthsList();
    if (!months.isEmpty()) {
      months.forEach(month -> facts.row(month.getMonth(), words(contract, month, times)));
    } else if (isStrip(contract)) {
      List<YearMonth> all = Period.read(terms.getMonth()).all();
      for (int n = 0; n < all.size(); n++) {
        long cutOff = n == 0 ? terms.getCutOff() : terms.getLaterCutOffs(n - 1);
        facts.row(all.get(n).toString(), "matures " + times.when(cutOff));
      }
    }
  }

  private static String words(Contract contract, ForwardPosition.Month month, Times times) {
    Forward.Unit unit = contract.getTerms().getForward().getUnit();
    ForwardPosition now = month.getPosition();
    long realised = ContractText.isBuyer(contract) ? now.getRealised() : -now.getRealised();
    String lots =
        now.getLots() == 0
            ? "closed"
            : Words.lots(now.getLots(), unit)
                + (contract.hasAtCurve()
                    ? ""
                    : ", marked at " + Dollars.price(now.getMark(), unit));
    String index =
        month.hasOutcome()
            ? "the index gave %s, from %s"
                .formatted(
                    Dollars.price(month.getOutcome().getPrice(), unit),
                    Words.count(month.getOutcome().getFixingsCount(), "fixing"))
            : contract.getPhase() == Contract.Phase.ENDED
                ? "settled early"
                : "matures " + times.when(month.getMaturity());
    return lots
        + (realised == 0 ? "" : ", " + Dollars.change(realised) + " realised")
        + "; "
        + index;
  }
}
