package org.keelrow.cli.client;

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

  /** Lots that are to settle at a price, and the gain that this makes final for the party. */
  record Line(Contract contract, long lots, long price, long gain) {
    static Line whole(Contract contract, long price, long firstsGain) {
      long lots = ContractText.position(contract).getLots();
      return new Line(
          contract, lots, price, contract.getEnd() == End.FIRST ? firstsGain : -firstsGain);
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
      return new Line(contract, lots, price, ContractText.isBuyer(contract) ? buyers : -buyers);
    }
  }

  static void show(List<Line> lines, Session session) {
    if (!lines.isEmpty()) {
      table(lines).lines().forEach(session.screen()::note);
    }
  }

  static Table table(List<Line> lines) {
    Table table =
        Table.of("contract", ">lots", ">traded at", ">mark", ">index", ">settles at", ">your gain");
    for (Line line : lines) {
      Contract contract = line.contract;
      Forward terms = contract.getTerms().getForward();
      Forward.Unit unit = terms.getUnit();
      table.row(
          ContractText.label(contract),
          Words.size(line.lots, unit),
          Dollars.price(terms.getPrice(), unit),
          Dollars.price(ContractText.position(contract).getMark(), unit),
          contract.getMarket().hasIndex()
              ? Dollars.price(contract.getMarket().getIndex(), unit)
              : "",
          Dollars.price(line.price, unit),
          Dollars.change(line.gain));
    }
    return table;
  }
}
