package org.keelrow.formats;

import static org.keelrow.formats.Sample.ALICE;

import java.util.List;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.rules.BalancePayment;
import org.keelrow.rules.ForwardOperation;

/**
 * What the folders have beside the {@link Sample}s since 0.3.0: two more running balances, more
 * updates than a contract's record has room for, and a request that failed. While the node was
 * down, both balances were handed off with merged signatures, in two transactions and one place.
 */
final class History {
  /** The request ids that opened the balances. */
  static final List<String> BALANCES = List.of("first balance", "second balance");

  static final int UPDATES = 20;

  /** A mark that was sent before its contract was opened. */
  static final Request TOO_EARLY = new Request("too early", mark(0).command());

  record Request(String id, Command command) {}

  private History() {}

  static Hash address(String balance) {
    return Sample.HANDED_OFF.open().terms(ALICE, balance).address();
  }

  /** These came before the sample's own mark. */
  static Request mark(int number) {
    var mark = new ForwardOperation.Mark(Sample.MARK - number);
    return new Request("mark " + number, new Command.Update(Sample.LIVE.address(), mark.toBlob()));
  }

  static Request payment(int number) {
    var payment = new BalancePayment(number);
    return new Request(
        "payment " + number, new Command.Update(address(BALANCES.getFirst()), payment.toBlob()));
  }
}
