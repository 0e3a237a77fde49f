package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.keeper.quorum.Message.Report;
import org.keelrow.keeper.quorum.Standby.Verdict;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.protocol.codec.Blob;

class StandbyVerdictTest {
  private static final long EPOCH = Position.FIRST_SEALED_EPOCH + 1;

  private final List<Endpoint> keepers =
      Stream.generate(() -> new Endpoint(Address.loopback(1), Identity.generate().fingerprint()))
          .limit(4)
          .toList();
  private final Promise promise = CheapSignatures.KEY.notary().promise(EPOCH);
  private final Position head = new Position(EPOCH, 7);
  private Restored disk = new Restored(head, new Membership(keepers), head, false, false, Set.of());
  private long now;

  @ParameterizedTest
  @ValueSource(ints = {0, 1200, 1900, 4000})
  void aStandbyTakesOverAtAnyDistance(int roundTrip) {
    Standby standby = boot(true);

    assertThat(hear(standby, roundTrip, true)).isEqualTo(Verdict.FOLLOW);
    assertThat(standby.isInTouch()).isTrue();
    assertThat(hear(standby, roundTrip, false)).isEqualTo(Verdict.TAKE_OVER);
  }

  @Test
  void anEmptyDiskReplacesACopyAtWorkOnlyIfItWasRestored() {
    disk = new Restored(Position.START, Membership.NONE, Position.START, false, false, Set.of());
    Standby restored = boot(false);
    restored.call(true);

    assertThat(hear(restored, 0, true)).isEqualTo(Verdict.RELIEVE);
    assertThat(hear(boot(false), 0, true)).isEqualTo(Verdict.GIVE_UP);
    assertThat(hear(boot(false), 0, false)).isEqualTo(Verdict.FOLLOW);
    readTheLog();
    assertThat(hear(boot(false), 0, false)).isEqualTo(Verdict.RESUME);
  }

  @Test
  void aRestoredCopyFollowsUntilItIsCalledOrTheOtherIsGone() {
    disk = new Restored(Position.START, Membership.NONE, Position.START, false, false, Set.of());
    Standby restored = boot(false);
    restored.prepare(true);

    assertThat(hear(restored, 0, true)).isEqualTo(Verdict.FOLLOW);
    assertThat(restored.follows()).isTrue();
    readTheLog();
    assertThat(hear(restored, 0, false)).isEqualTo(Verdict.RESUME);
  }

  @Test
  void aFloodOfForgedReportsCostsFewChecks() {
    var checks = new AtomicInteger();
    var witness =
        new Witness() {
          @Override
          public boolean isGenuine(Promise forged) {
            checks.incrementAndGet();
            return false;
          }

          @Override
          public OptionalLong savedBefore(Entry entry) {
            return OptionalLong.empty();
          }
        };
    var self = new Standby.Self(0, Position.FIRST_SEALED_EPOCH, true, true);
    var standby = new Standby(self, witness, new Backoff(), disk, now);
    standby.update(now, disk, keepers, true);

    for (int i = 1; i <= 1000; i++) {
      var forged = new Promise(EPOCH + i, Blob.EMPTY);
      standby.onReport(
          keepers.getFirst(), new Report(now, Status.CURRENT, forged, head, 0, false, false));
    }

    assertTrue(checks.get() <= 100, checks + " checks in one instant");
  }

  private void readTheLog() {
    disk = new Restored(head, new Membership(keepers), head, false, false, Set.of());
  }

  private Standby boot(boolean isPaired) {
    var self = new Standby.Self(0, Position.FIRST_SEALED_EPOCH, isPaired, true);
    return new Standby(self, CheapSignatures.KEY.proofs(), new Backoff(), disk, now);
  }

  /** Ten seconds of reports. */
  private Verdict hear(Standby standby, int roundTrip, boolean otherSaves) {
    for (int tick = 0; tick < 100; tick++) {
      now += 100;
      standby.update(now, disk, keepers, true);
      var report =
          new Report(
              now - roundTrip,
              Status.CURRENT,
              promise,
              head,
              otherSaves ? 0 : tick,
              otherSaves,
              false);
      keepers.forEach(keeper -> standby.onReport(keeper, report));
    }
    return standby.verdict(() -> true);
  }
}
