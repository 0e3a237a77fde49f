package org.keelrow.protocol.ledger;

import static java.util.Collections.nCopies;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.doc.LeaseVersion.MAX_HEIGHT;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.SignedLease;

class AnswerSizesTest {
  /** So a window that was opened under an earlier edition has room for one too. */
  @Test
  void theLargestMandatedTermFitsTheRoomThatEveryEditionBooks() {
    var loan = new LeaseVersion.Loan(Interest.MAX_FINE, Interest.MAX_RATE_PPM);
    for (int hubs = 1; hubs <= LeaseTerms.MAX_HUBS; hubs++) {
      var term =
          new LeaseVersion.Active((1 << 24) - 1, MAX_HEIGHT, MAX_HEIGHT, nCopies(hubs, loan), true);
      var signed =
          new SignedLease(
              term,
              nCopies(hubs + 2, new Signature(new byte[64])),
              nCopies(2, new Mandate(MAX_HEIGHT, MAX_HEIGHT)));

      assertThat(new Answer.OnLease(Hash.ZERO, signed, List.of()).encode())
          .hasSizeLessThanOrEqualTo(AnswerSizes.lease(hubs));
      assertThat(term.rank()).isBetween((long) Integer.MAX_VALUE, LeaseVersion.CLOSED_RANK - 1);
    }
  }
}
