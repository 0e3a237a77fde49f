package org.keelrow.protocol.ledger;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;

/** The bytes of the largest answer that any parties could sign, found by encoding one. */
final class AnswerSizes {
  private static final Signature ANY = new Signature(new byte[64]);
  private static final long COUNT = In.MAX_COUNT;
  private static final long CENTS = In.MAX_CENTS;

  static final int CHANNEL =
      bytes(
          new Answer.OnChannel(
              signed(
                  new ChannelVersion(
                      Integer.MAX_VALUE,
                      COUNT,
                      COUNT,
                      CENTS,
                      new Amounts(CENTS, CENTS),
                      Hash.ZERO))));

  static final int CONTRACT =
      bytes(
          new Answer.OnContract(
              signed(
                  new ContractVersion(
                      Hash.ZERO,
                      COUNT,
                      COUNT,
                      Hash.ZERO,
                      true,
                      CENTS,
                      new Blob(new byte[ContractVersion.MAX_STATE])))));

  private static final int[] LEASE_BY_HUBS =
      IntStream.rangeClosed(0, LeaseTerms.MAX_HUBS).map(AnswerSizes::measureLease).toArray();

  static final int LARGEST = Math.max(Math.max(CHANNEL, CONTRACT), lease(LeaseTerms.MAX_HUBS));

  private AnswerSizes() {}

  static int lease(int hubs) {
    return LEASE_BY_HUBS[hubs];
  }

  /** The ledger keeps one removal signature, the hand-off's sender's, and only with CLOSED. */
  private static int measureLease(int hubs) {
    List<Signature> all = Collections.nCopies(hubs + 2, ANY);
    LeaseVersion.Loan loan = new LeaseVersion.Loan(COUNT, Interest.MAX_RATE_PPM);
    LeaseVersion active =
        new LeaseVersion.Active(Integer.MAX_VALUE, COUNT, COUNT, Collections.nCopies(hubs, loan));
    LeaseVersion closed = new LeaseVersion.Closed(CENTS, COUNT, Collections.nCopies(hubs, CENTS));
    return Math.max(
        bytes(new Answer.OnLease(Hash.ZERO, new SignedLease(active, all), List.of())),
        bytes(new Answer.OnLease(Hash.ZERO, new SignedLease(closed, all), List.of(ANY))));
  }

  private static <D extends Cosigned.Document> Cosigned<D> signed(D body) {
    return new Cosigned<>(body, ANY, ANY);
  }

  private static int bytes(Answer answer) {
    return answer.encode().length;
  }
}
