package org.keelrow.formats;

import java.util.List;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardRules;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.StandardRules;

/** The contracts in the kept data folders. Each runs from Alice through two hubs to Bob. */
enum Sample {
  /** A forward with a mark. */
  LIVE,
  /** A running balance with a payment. Its hand-off's window is open. */
  HANDED_OFF,
  /** A running balance with a payment, which Bob has claimed. That window is open too. */
  CLAIMED;

  static final int ALICE = 0;
  static final List<Integer> HUBS = List.of(1, 2);
  static final int BOB = 3;
  static final long FUNDS = 100_000_000;
  static final Amounts STAKES = new Amounts(50_000, 70_000);
  static final long PAYMENT = 1234;
  static final long MARK = 10_500;
  static final String INDEX = "made-up";
  static final int DATE = 20_000;

  private static final long MATURITY = 10_000_000;

  /** The accounts and channels of the genesis. */
  static Directory directory(Genesis genesis) {
    Directory directory = new Directory(Ed25519.SCHEME);
    directory.apply(new Ledger(genesis, Ed25519.SCHEME, StandardRules.BOOK).snapshot(List.of()));
    return directory;
  }

  Command.Open open() {
    Route route = Route.via(HUBS);
    if (this != LIVE) {
      var terms = new BalanceTerms(STAKES, MATURITY);
      return new Command.Open(BOB, BalanceRules.NAME, terms.toBlob(), name(), route);
    }
    var terms =
        new ForwardTerms(
            Side.FIRST,
            INDEX,
            HUBS.getFirst(),
            PricingDates.of(List.of(DATE)),
            MATURITY,
            10,
            LotUnit.DAY,
            10_000,
            1,
            STAKES.first(),
            STAKES.second());
    return new Command.Open(BOB, ForwardRules.NAME, terms.toBlob(), name(), route);
  }

  Command.Update update() {
    Blob operation =
        this == LIVE
            ? new ForwardOperation.Mark(MARK).toBlob()
            : new BalancePayment(PAYMENT).toBlob();
    return new Command.Update(address(), operation);
  }

  Hash address() {
    return open().terms(ALICE, name()).address();
  }
}
