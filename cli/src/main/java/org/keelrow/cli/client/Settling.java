package org.keelrow.cli.client;

import java.util.ArrayList;
import java.util.List;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.OperationOrBuilder;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.rules.ForwardState;

/** Shows what a command that settles lots will send. */
final class Settling {
  private Settling() {}

  /**
   * Lots that are to settle at a price, and the gain that this makes final for the party.
   *
   * @param earlier the part of that gain which is on lots that were unwound or have matured
   * @param cut the gain on the other lots with no cap, less what they do gain
   */
  record Line(Contract contract, long lots, long price, long gain, long earlier, long cut) {
    static Line whole(Contract contract, long price, long firstsGain) {
      ForwardPosition now = ContractText.position(contract);
      long traded = contract.getTerms().getForward().getPrice();
      long sign = contract.getEnd() == End.FIRST ? 1 : -1;
      long earlier = sign * ContractText.firstsGainAt(contract, traded);
      long matured =
          now.getMonthsList().stream()
              .filter(ForwardPosition.Month::hasOutcome)
              .mapToLong(month -> month.getPosition().getLots())
              .sum();
      long uncapped = earlier + uncapped(contract, now.getLots() - matured, price);
      boolean isCapped = uncapped != sign * ContractText.firstsGainAt(contract, price);
      // A repeat keeps the gain that it first had, whatever the cap is now.
      long gain = sign * firstsGain;
      return new Line(
          contract, now.getLots(), price, gain, earlier, isCapped ? uncapped - gain : 0);
    }

    private static long uncapped(Contract contract, long lots, long price) {
      long buyers = (price - contract.getTerms().getForward().getPrice()) * lots;
      return ContractText.isBuyer(contract) ? buyers : -buyers;
    }

    private String note() {
      List<String> parts = new ArrayList<>();
      if (earlier != 0) {
        parts.add(
            "%s on these lots, and %s already realised"
                .formatted(Dollars.change(gain - earlier), Dollars.change(earlier)));
      }
      if (cut != 0) {
        parts.add(
            "the cap cuts your %s by %s"
                .formatted(cut > 0 ? "gain" : "loss", Dollars.of(Math.abs(cut))));
      }
      return String.join("; ", parts);
    }

    static Line unwind(Contract contract, OperationOrBuilder operation) {
      ForwardPosition now = ContractText.position(contract);
      long each = operation.getUnwind().getLots();
      long price = operation.getUnwind().getPrice();
      long lots =
          Math.min(now.getLots(), each * StripText.months(now, operation.getMonth()).size());
      long buyers =
          ForwardState.payoff(
              price - contract.getTerms().getForward().getPrice(),
              lots,
              now.getBuyerCollateral() * lots / now.getLots(),
              now.getSellerCollateral() * lots / now.getLots());
      long gain = ContractText.isBuyer(contract) ? buyers : -buyers;
      return new Line(contract, lots, price, gain, 0, uncapped(contract, lots, price) - gain);
    }
  }

  static void show(List<Line> lines, Session session) {
    if (!lines.isEmpty()) {
      table(lines).lines().forEach(session.screen()::note);
    }
  }

  static Table table(List<Line> lines) {
    Table table =
        Table.of(
            "contract",
            ">lots",
            ">traded at",
            ">curve or mark",
            ">index",
            ">settles at",
            ">your gain",
            "");
    for (Line line : lines) {
      Contract contract = line.contract;
      Forward terms = contract.getTerms().getForward();
      Forward.Unit unit = terms.getUnit();
      table.row(
          ContractText.label(contract),
          Words.size(line.lots, unit),
          Dollars.price(terms.getPrice(), unit),
          Dollars.price(ContractText.worth(contract), unit),
          contract.getMarket().hasIndex()
              ? Dollars.price(contract.getMarket().getIndex(), unit)
              : "",
          Dollars.price(line.price, unit),
          Dollars.change(line.gain),
          line.note());
    }
    return table;
  }
}
