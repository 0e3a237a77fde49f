package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.node.RecoveryMark.NONE;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Signatures;
import org.keelrow.net.Identity;

class RecoveryMarkTest {
  private final Identity secret = Identity.generate();
  private final LogKey key = new LogKey(secret);
  private final RecoveryMark first = NONE.next(NONE, 9, key);

  @Test
  void onlyRecordsWithTheLedgersMarkOrALaterOneGoOn() {
    RecoveryMark second = first.next(first, 0, key);

    assertThat(NONE.isSupersededBy(NONE)).isFalse();
    assertThat(NONE.isSupersededBy(first)).isTrue();
    assertThat(first.isSupersededBy(NONE)).isFalse();
    assertThat(first.isSupersededBy(first)).isFalse();
    assertThat(first.isSupersededBy(second)).isTrue();
    assertThat(second.isSupersededBy(first)).isFalse();
  }

  @Test
  void aRecoveryThatNeverReachedTheLedgerLosesToOneThatDid() {
    RecoveryMark givenUp = NONE.next(NONE, 200, key);
    RecoveryMark repeated = givenUp.next(NONE, 201, key);

    assertThat(givenUp.isSupersededBy(first)).isTrue();
    assertThat(repeated.isSupersededBy(first)).isTrue();
  }

  @Test
  void aRecoveryOfOldRecordsRisesAboveTheListing() {
    RecoveryMark next = NONE.next(first, 0, key);

    assertThat(next.revision()).isGreaterThan(first.revision() + 1_000_000);
    assertThat(first.isSupersededBy(next)).isTrue();
  }

  @Test
  void itOutlastsChangesOfTheListingAndOfTheLogsKey() {
    LogKey rekeyed = new LogKey(List.of(secret, Identity.generate()), Signatures.ECDSA);

    assertThat(RecoveryMark.in(first.revision() + 1_000_000, key)).isEqualTo(first);
    assertThat(RecoveryMark.in(first.revision(), rekeyed)).isEqualTo(first);
  }

  /** One tag in a million is right by chance, so it takes two to fail. */
  @Test
  void anOrdinaryRevisionOrAnotherLogsMarkIsNone() {
    LogKey other = new LogKey(Identity.generate());

    assertThat(RecoveryMark.in(12_345, key)).isEqualTo(NONE);
    assertThat(
            IntStream.range(0, 8)
                .mapToObj(random -> RecoveryMark.in(NONE.next(NONE, random, other).revision(), key))
                .filter(mark -> !mark.equals(NONE)))
        .hasSizeLessThan(2);
  }
}
