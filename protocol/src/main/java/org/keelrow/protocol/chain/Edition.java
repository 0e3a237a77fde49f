package org.keelrow.protocol.chain;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * The rules that a ledger follows. They change only by an entry in its log, so a block is replayed
 * under the rules that first made it, whatever program replays it.
 *
 * @param number of the ledger's own rules
 * @param contracts the kinds of contract that it knows, besides those that every ledger knows
 */
public record Edition(int number, List<String> contracts) implements Writable {
  /** The rules of a ledger that was started by 0.4.0 or earlier, until its operator upgrades it. */
  public static final Edition FIRST = new Edition(1, List.of());

  /** The highest number that this program can follow. */
  public static final int LATEST = 3;

  private static final int MAX_CONTRACTS = 256;
  private static final int MAX_NAME = 64;

  public Edition {
    Malformed.unless(number >= 1, "editions are numbered from 1");
    Malformed.unless(number > 1 || contracts.isEmpty(), "the first edition adds no contracts");
    contracts = contracts.stream().distinct().sorted().toList();
  }

  public static Edition read(In in) {
    int number = in.id();
    List<String> names = in.list(MAX_CONTRACTS, i -> i.text(MAX_NAME));
    Edition edition = new Edition(number, names);
    Malformed.unless(edition.contracts.equals(names), "an edition's names are out of order");
    return edition;
  }

  /** The same kinds of contract under other rules of the ledger's own. */
  public Edition numbered(int other) {
    return new Edition(other, contracts);
  }

  public boolean isFirst() {
    return number == 1;
  }

  /**
   * Whether it shortens the tail of an exit: a claim on a channel ends the joining of its leases,
   * and a proxy can be repaid down to a stub.
   */
  public boolean hasTail() {
    return number >= 3;
  }

  /** Whether it takes short hand-offs, and lets payouts of different senders share a place. */
  public boolean packsTightly() {
    return number >= 3;
  }

  /** Whether both ends can have a frozen contract go on. */
  public boolean hasThaws() {
    return number >= 3;
  }

  /** Whether the ends of a lease can sign mandates, by which its hubs extend it without them. */
  public boolean hasMandates() {
    return number >= 3;
  }

  /** Whether a party can withdraw from an open channel without its neighbour. */
  public boolean hasLoneWithdrawals() {
    return number >= 3;
  }

  /** An upgrade takes nothing away, since a pot may wait for any kind of contract. */
  public boolean includes(Edition other) {
    return number >= other.number && contracts.containsAll(other.contracts);
  }

  @Override
  public String toString() {
    return "edition "
        + number
        + (contracts.isEmpty() ? "" : " with " + String.join(", ", contracts));
  }

  @Override
  public void write(Out out) {
    out.count(number).count(contracts.size());
    contracts.forEach(out::text);
  }
}
