package org.keelrow.protocol.chain;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Interest;

/**
 * What a party publishes about itself.
 *
 * @param name unique on the ledger, and never changed
 * @param address the host and port of its node; empty if it has none, as a publisher may not
 * @param node the fingerprint of that node's TLS identity
 * @param offer present for a hub
 */
public record Profile(String name, String address, Hash node, @Nullable Offer offer)
    implements Writable {
  public Profile {
    Malformed.unless(
        !name.isEmpty()
            && name.length() <= 40
            && Character.isLetter(name.charAt(0))
            && name.chars().allMatch(c -> c < 128 && (Character.isLetterOrDigit(c) || c == '-')),
        "a name is a letter and up to 39 more letters, digits or hyphens");
  }

  public static Profile read(In in) {
    return new Profile(in.text(40), in.text(260), Hash.read(in), in.maybe(Offer::read));
  }

  /** Whether it asks a higher rate than the earlier one did, or begins to lend. */
  public boolean isDearerThan(Profile earlier) {
    return offer != null && (earlier.offer == null || offer.ratePpm > earlier.offer.ratePpm);
  }

  /** A hub's yearly rate, and the sizes in cents that it lends. */
  public record Offer(long ratePpm, long least, long most) implements Writable {
    public Offer {
      Malformed.unless(ratePpm >= 0 && ratePpm <= Interest.MAX_RATE_PPM, "rate out of range");
      Malformed.unless(least >= 0 && most >= 0 && most <= In.MAX_CENTS, "size out of range");
    }

    public static Offer read(In in) {
      return new Offer(in.count(), in.cents(), in.cents());
    }

    public boolean lends(long cents) {
      return cents >= least && cents <= most;
    }

    @Override
    public void write(Out out) {
      out.count(ratePpm).count(least).count(most);
    }
  }

  @Override
  public void write(Out out) {
    out.text(name).text(address).put(node).maybe(offer);
  }
}
