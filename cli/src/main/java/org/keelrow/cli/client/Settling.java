package org.keelrow.cli.client;

import java.util.List;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.ForwardPosition;
import org.keelrow.api.v1.OperationOrBuilder;
import org.keelrow.cli.text.Dollars;
import org.keelrow.cli.text.Failure;
import org.keelrow.cli.text.Table;
import org.keelrow.cli.text.Words;
import org.keelrow.rules.ForwardState;
import picocli.CommandLine.Option;

/**
 * For a command that settles lots: shows what it will send, and asks if a price looks like a slip.
 */
final class Settling {
  @Option(
      names = "--confirm",
      description = "Even at a price that is far from the mark and the index")
  private boolean confirmed;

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

  static boolean isFar(Contract contract, long price) {
    Contract.Market market = contract.getMarket();
    return contract.hasMarket() && (price < market.getLow() || price > market.getHigh());
  }

  /** A settlement goes by its gain, since one that takes all of a collateral has no one price. */
  static boolean isFar(Contract contract, ContractAsk ask) {
    if (ask.getKind() == ContractAsk.Kind.SETTLE && contract.hasMarket()) {
      long atLow = ContractText.firstsGainAt(contract, contract.getMarket().getLow());
      long atHigh = ContractText.firstsGainAt(contract, contract.getMarket().getHigh());
      long gain = ask.getGain();
      if (!ask.hasPrice() && (gain == atLow || gain == atHigh)) {
        // A collateral runs out inside the range, so every slip past that point has this gain too.
        long mark = ContractText.position(contract).getMark();
        long index = contract.getMarket().hasIndex() ? contract.getMarket().getIndex() : mark;
        return gain != ContractText.firstsGainAt(contract, mark)
            && gain != ContractText.firstsGainAt(contract, index);
      }
      return gain < Math.min(atLow, atHigh) || gain > Math.max(atLow, atHigh);
    }
    return ask.getOperation().hasUnwind()
        && isFar(contract, ask.getOperation().getUnwind().getPrice());
  }

  /** Returns only if the lines may be sent. */
  void review(List<Line> lines, Order order) {
    if (!lines.isEmpty()) {
      table(lines).lines().forEach(order.session().screen()::note);
    }
    confirm(lines.stream().filter(line -> isFar(line.contract, line.price)).count(), order);
  }

  /** Returns only if that many prices that are far from the market are meant. */
  void confirm(long far, Order order) {
    Session session = order.session();
    if (far == 0 || confirmed) {
      return;
    }
    String doubt =
        Words.count(far, "price") + (far == 1 ? " is" : " are") + " far from the market.";
    if (!session.canAsk() || !session.ask(doubt + " Type yes to go on: ")) {
      throw Failure.refused(
          "%s %s If that is meant, add --confirm.".formatted(Order.NOTHING_SENT, doubt));
    }
    order.pin("--confirm");
  }

  static Table table(List<Line> lines) {
    Table table =
        Table.of(
            "contract", ">lots", ">traded at", ">mark", ">index", ">settles at", ">your gain", "");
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
          Dollars.change(line.gain),
          isFar(contract, line.price) ? "far from the market" : "");
    }
    return table;
  }
}
