package org.keelrow.protocol.chain;

import java.util.Locale;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Domain;

/**
 * What an issuer does once enough of its signers have signed it.
 *
 * @param redemption the number of the member's redemption; 0 for an issue
 * @param amount 0 for a return
 * @param text the bank's reference or, for a return, the reason
 */
public record IssuerOrder(
    Action action, int issuer, int member, long redemption, long amount, String text)
    implements Writable {

  /** Only ever appended to. */
  public enum Action {
    ISSUE,
    REDEEM,
    RETURN
  }

  public IssuerOrder {
    Malformed.unless(
        (action == Action.ISSUE) == (redemption == 0), "only an issue names no redemption");
    Malformed.unless((action == Action.RETURN) == (amount == 0), "only a return has no amount");
    Malformed.unless(
        action == Action.RETURN
            || (!text.isBlank() && text.chars().allMatch(c -> c >= ' ' && c <= '~')),
        "a bank reference is required, and has only ASCII letters, digits, punctuation and spaces");
  }

  public static IssuerOrder issue(int issuer, int member, long amount, String bankReference) {
    return new IssuerOrder(Action.ISSUE, issuer, member, 0, amount, bankReference);
  }

  public static IssuerOrder redeem(
      int issuer, int member, long redemption, long amount, String bankReference) {
    return new IssuerOrder(Action.REDEEM, issuer, member, redemption, amount, bankReference);
  }

  public static IssuerOrder giveBack(int issuer, int member, long redemption, String reason) {
    return new IssuerOrder(Action.RETURN, issuer, member, redemption, 0, reason);
  }

  public static IssuerOrder read(In in) {
    return new IssuerOrder(
        in.choice(Action.values()),
        in.id(),
        in.id(),
        in.count(),
        in.cents(),
        in.text(Payment.MAX_TEXT));
  }

  /** The same for all spellings of a bank reference that differ only in case and spaces. */
  public static Hash addressOf(int issuer, String bankReference) {
    return Domain.BANK_REFERENCE.address(out -> out.count(issuer).text(plain(bankReference)));
  }

  /**
   * Stands for a bank reference, to find the order that ended a redemption. No bank's is like it.
   */
  public static String endOf(int member, long redemption) {
    return "§" + member + "/" + redemption;
  }

  /** What signers must agree on. They need not word a reason alike. */
  public IssuerOrder essence() {
    return new IssuerOrder(
        action, issuer, member, redemption, amount, action == Action.RETURN ? "" : plain(text));
  }

  /** Whether signatures on the two count together. */
  public boolean agreesWith(IssuerOrder other) {
    return member == other.member && essence().equals(other.essence());
  }

  /** Whether at most one of the two can be carried out. */
  public boolean excludes(IssuerOrder other) {
    return sharesReference(other)
        || (redemption > 0 && redemption == other.redemption && member == other.member);
  }

  private boolean sharesReference(IssuerOrder other) {
    return action != Action.RETURN
        && other.action != Action.RETURN
        && issuer == other.issuer
        && plain(text).equals(plain(other.text));
  }

  /** A bank reference without its case and spaces. */
  public static String plain(String bankReference) {
    return bankReference.replace(" ", "").toUpperCase(Locale.ROOT);
  }

  @Override
  public void write(Out out) {
    out.choice(action).count(issuer).count(member).count(redemption).count(amount).text(text);
  }
}
