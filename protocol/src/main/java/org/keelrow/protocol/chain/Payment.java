package org.keelrow.protocol.chain;

import java.util.List;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;

/**
 * A transfer, an issue or a step of a redemption, from the third edition on. Only its own block and
 * that block's postings show it, so no snapshot has any.
 *
 * @param from the payer, the issuer of an issue, or the member whose redemption it is
 * @param number counts that account's {@link Item.Sequenced} items from 1; 0 for an issue
 * @param reference the payer's or the member's, or for an issue the bank's
 * @param note the bank's reference for a redemption that is done, or why one was returned
 */
public record Payment(
    Kind kind, int from, int to, long number, long amount, String reference, String note)
    implements Status {
  public static final int MAX_TEXT = 120;
  static final int TAG = 40;

  /** Only ever appended to. */
  public enum Kind {
    TRANSFER,
    ISSUED,
    REDEMPTION_ASKED,
    REDEEMED,
    REDEMPTION_RETURNED,
    /**
     * A signature that came too late. The reference is its refusal's code, and the note the words.
     */
    SIGNATURE_REFUSED
  }

  static Payment readBody(In in) {
    return new Payment(
        in.choice(Kind.values()),
        in.id(),
        in.id(),
        in.count(),
        in.cents(),
        in.text(MAX_TEXT),
        in.text(MAX_TEXT));
  }

  public static Payment read(In in) {
    return Status.read(in, Payment.class);
  }

  /** The step that ends this redemption. */
  public Payment endedAs(Kind end, String withNote) {
    return new Payment(end, from, to, number, amount, reference, withNote);
  }

  /** What it adds to the free balance of one of its accounts. */
  public long changeFor(int account) {
    return switch (kind) {
      case TRANSFER -> account == to ? amount : -amount;
      case ISSUED -> account == to ? amount : 0;
      case REDEMPTION_ASKED -> account == from ? -amount : 0;
      case REDEEMED, SIGNATURE_REFUSED -> 0;
      case REDEMPTION_RETURNED -> account == from ? amount : 0;
    };
  }

  public int counterpartyOf(int account) {
    return account == from ? to : from;
  }

  @Override
  public List<Integer> accounts() {
    return from == to ? List.of(from) : List.of(from, to);
  }

  @Override
  public boolean isPublic() {
    return false;
  }

  @Override
  public void write(Out out) {
    out.u8(TAG).choice(kind).count(from).count(to).count(number).count(amount);
    out.text(reference).text(note);
  }
}
