package org.keelrow.protocol.chain;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.rules.Refusal;

/**
 * The rules that a ledger follows. They change only by an entry in its log, so a block is replayed
 * under the rules that first made it, whatever program replays it.
 *
 * @param number of the ledger's own rules
 * @param contracts the kinds of contract that it knows, besides those that every ledger knows
 * @param issuers by account. Any program that has the number can follow them, whoever they are.
 */
public record Edition(int number, List<String> contracts, List<Issuer> issuers)
    implements Writable {
  /** The rules of a ledger that was started by 0.4.0 or earlier, until its operator upgrades it. */
  public static final Edition FIRST = new Edition(1, List.of());

  /** The highest number that this program can follow. */
  public static final int LATEST = 6;

  /** The first whose pots pay what a contract's state names for a lease that it has moved off. */
  public static final int WITH_PAYING_MOVES = 5;

  private static final int MAX_CONTRACTS = 256;
  private static final int MAX_NAME = 64;

  /** Stands where the number would, which is never 0. */
  private static final int WITH_ISSUERS = 0;

  public Edition {
    Malformed.unless(number >= 1, "editions are numbered from 1");
    Malformed.unless(number > 1 || contracts.isEmpty(), "the first edition adds no contracts");
    contracts = contracts.stream().distinct().sorted().toList();
    Malformed.unless(number >= 3 || issuers.isEmpty(), "issuers need the third edition");
    Malformed.unless(
        issuers.stream().map(Issuer::account).distinct().count() == issuers.size(),
        "an issuer is named twice");
    issuers = issuers.stream().sorted(Comparator.comparingInt(Issuer::account)).toList();
  }

  public Edition(int number, List<String> contracts) {
    this(number, contracts, List.of());
  }

  public static Edition read(In in) {
    boolean hasIssuers = in.skips(WITH_ISSUERS);
    List<Issuer> issuers = hasIssuers ? in.list(Issuer.MAX_COUNT, Issuer::read) : List.of();
    int number = in.id();
    List<String> names = in.list(MAX_CONTRACTS, i -> i.text(MAX_NAME));
    Edition edition = new Edition(number, names, issuers);
    Malformed.unless(edition.contracts.equals(names), "an edition's names are out of order");
    Malformed.unless(
        hasIssuers != issuers.isEmpty() && edition.issuers.equals(issuers),
        "an edition's issuers are missing or out of order");
    return edition;
  }

  /** The same kinds of contract under other rules of the ledger's own. */
  public Edition numbered(int other) {
    return new Edition(other, contracts, issuers);
  }

  /** The same with these issuers too, each in place of any that has its account. */
  public Edition naming(List<Issuer> named) {
    List<Issuer> all = new ArrayList<>(issuers);
    all.removeIf(old -> named.stream().anyMatch(next -> next.account() == old.account()));
    all.addAll(named);
    return new Edition(number, contracts, all);
  }

  /** The issuer with this account. It is refused if there is none, or it is retired. */
  public Issuer issuer(int account) {
    return issuers.stream()
        .filter(issuer -> issuer.account() == account && !issuer.isRetired())
        .findAny()
        .orElseThrow(() -> Refusal.NOT_FOUND.because("that party is not an issuer"));
  }

  /** Whether a ledger with so many accounts can have its issuers. */
  public boolean suits(int accounts) {
    return issuers.size() <= Issuer.MAX_COUNT
        && issuers.stream().allMatch(issuer -> issuer.isAmong(accounts));
  }

  /** Whether blocks show each transfer as a {@link Payment}, which may have a reference. */
  public boolean hasPayments() {
    return number >= 3;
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

  /** Whether an item acts only on the state that it is for, so that no copy of it acts again. */
  public boolean itemsActOnce() {
    return number >= 4;
  }

  /** Whether a tenth of a block's claims goes equally to the senders that wait. */
  public boolean sharesClaims() {
    return number >= 4;
  }

  /** Whether it takes the {@link Item.Notice}s that keepers send for an end that is away. */
  public boolean hasNotices() {
    return number >= 4;
  }

  /** Whether the ledger records how each redemption ended, and tells a signer that lost a race. */
  public boolean showsOrdersEnds() {
    return number >= 4;
  }

  /** Whether both ends can have a frozen contract go on. */
  public boolean hasThaws() {
    return number >= 3;
  }

  /** Whether the ends of a lease can sign mandates, by which its hubs extend it without them. */
  public boolean hasMandates() {
    return number >= 3;
  }

  /** Whether a hand-off pays by the newest term shown, though an earlier one's extension stands. */
  public boolean paysByTheNewestTerm() {
    return number >= 4;
  }

  /** Whether it also keeps the newest term of the answers that come while nothing is shown. */
  public boolean notesEveryTerm() {
    return number >= 5;
  }

  /**
   * Whether a notice or a fast hand-off that leaves no pot still stops the interest, and such a
   * notice may be given again.
   */
  public boolean stopsInterest() {
    return number >= 5;
  }

  /** Whether a channel's status says which of its parties has shown a revoked version. */
  public boolean namesCheats() {
    return number >= 4;
  }

  /** Whether a party can withdraw from an open channel without its neighbour. */
  public boolean hasLoneWithdrawals() {
    return number >= 3;
  }

  /**
   * Whether the ends of a contract sign joint versions, which revoke only what is below the base.
   */
  public boolean hasJointVersions() {
    return number >= 3;
  }

  /** Whether a step's event keeps the block in which the step was signed. */
  public boolean datesSteps() {
    return number >= 6;
  }

  /** Whether a blotter's row keeps the token that entered it. */
  public boolean tiesRowsToTokens() {
    return number >= 6;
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
    if (!issuers.isEmpty()) {
      out.u8(WITH_ISSUERS).list(issuers);
    }
    out.count(number).count(contracts.size());
    contracts.forEach(out::text);
  }
}
