package org.keelrow.ledger.share;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.ledger.Checked;

class AnswerThrottleTest {
  private final AnswerThrottle throttle = new AnswerThrottle(30);

  @Test
  void aStreamOfExtensionsDisplacesNoNewerTerm() {
    extend(1000, 1020);
    assertThat(throttle.defers(term(3, 500), 0)).isTrue();
    assertThat(throttle.defers(term(2, 600), 0)).isTrue();
    extend(1021, 1040);
    assertThat(throttle.takeDeferred()).containsExactly(term(1, 1040), term(3, 500));
  }

  @Test
  void anAnswerThatIsBothHighestAndNewestGoesAlone() {
    extend(1000, 1020);
    assertThat(throttle.defers(term(2, 500), 0)).isTrue();
    assertThat(throttle.defers(term(2, 2000), 0)).isTrue();
    assertThat(throttle.takeDeferred()).containsExactly(term(2, 2000));
  }

  private void extend(long from, long to) {
    for (long deadline = from; deadline <= to; deadline++) {
      var _ = throttle.defers(term(1, deadline), 0);
    }
  }

  private static Checked.Defence term(int number, long deadline) {
    var term = new LeaseVersion.Active(number, 0, deadline, List.of(), true);
    return new Checked.Defence(
        new Answer.OnLease(Hash.ZERO, new SignedLease(term, List.of()), List.of()), 0);
  }
}
