package org.keelrow.keeper.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Message.Report;
import org.keelrow.keeper.quorum.Standby.Verdict;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;

/** A copy boots with keepers 0 to 3 in its config, and another may have run since it last did. */
class ReplacedCopyTest {
  private static final Position OWN = new Position(Position.FIRST_SEALED_EPOCH + 1, 7);
  private static final Position LATER = new Position(OWN.epoch() + 1, 20);

  private final List<Endpoint> keepers =
      Stream.generate(() -> new Endpoint(Address.loopback(1), Identity.generate().fingerprint()))
          .limit(7)
          .toList();
  private final List<Endpoint> first = keepers.subList(0, 4);
  private final List<Endpoint> next = keepers.subList(3, 7);
  private Restored disk = disk(OWN, new Membership(first));
  private Standby standby = boot(OWN.epoch(), false);
  private long now;

  @Test
  void theSilenceOfKeepersThatTheLogHasLeftStartsNoCopy() {
    hear(LATER, false, 0, 1, 2);
    assertThat(standby.verdict(() -> true)).isEqualTo(Verdict.FOLLOW);
    assertThat(standby.follows()).isTrue();

    disk = disk(LATER, new Membership(first, next));
    hear(LATER, false, 0, 1, 2);
    assertThat(standby.verdict(() -> true)).isEqualTo(Verdict.FOLLOW);

    hear(LATER.next(), true, 3, 4, 5, 6);
    assertThat(standby.verdict(() -> true)).isEqualTo(Verdict.GIVE_UP);
  }

  @Test
  void keepersThatARecoveryGaveUpStartNoCopy() {
    hear(OWN, false, 0, 1, 2);
    assertThat(standby.verdict(() -> false)).isEqualTo(Verdict.FOLLOW);

    hear(LATER, true, 3);
    assertThat(standby.verdict(() -> false)).isEqualTo(Verdict.FOLLOW);
  }

  @Test
  void norDoTheyStartItsStandby() {
    standby = boot(0, true);
    hear(OWN, false, 0, 1, 2);

    assertThat(standby.verdict(() -> false)).isEqualTo(Verdict.FOLLOW);
    assertThat(standby.verdict(() -> true)).isEqualTo(Verdict.TAKE_OVER);
  }

  @Test
  void aRestartNeedsTheLedgerOnlyWhileAKeeperIsDown() {
    hear(OWN, false, 0, 1, 2);
    assertThat(standby.verdict(() -> true)).isEqualTo(Verdict.RESUME);

    hear(OWN, false, 3);
    assertThat(standby.verdict(() -> false)).isEqualTo(Verdict.RESUME);
  }

  @Test
  void oneKeeperThatClaimsMoreAndHearsARivalHoldsUpNoStart() {
    disk = disk(LATER, new Membership(first));
    hear(LATER.next(), true, 3);
    hear(LATER, false, 0, 1, 2);

    assertThat(standby.verdict(() -> true)).isEqualTo(Verdict.RESUME);
  }

  @Test
  void aRestoredCopyThatFoundAnotherAtWorkStartsOnlyWhenItIsCalled() {
    disk = disk(LATER, new Membership(first));
    standby = boot(0, false);
    hear(LATER, true, 0, 1, 2, 3);
    standby.prepare(true);

    hear(LATER, false, 0, 1, 2, 3);
    assertThat(standby.verdict(() -> true)).isEqualTo(Verdict.FOLLOW);
    assertThat(standby.hasOutlivedTheOther()).isTrue();

    standby.call(true);
    assertThat(standby.verdict(() -> true)).isEqualTo(Verdict.RELIEVE);
  }

  @Test
  void oneThatOnlyALiarToldOfAnotherNeedsNoCall() {
    disk = disk(LATER, new Membership(first));
    standby = boot(0, false);
    hear(LATER, true, 3);
    hear(LATER, false, 0, 1, 2);
    standby.prepare(true);

    assertThat(standby.verdict(() -> true)).isEqualTo(Verdict.RESUME);
  }

  private static Restored disk(Position end, Membership members) {
    return new Restored(end, members, end, false, false, Set.of());
  }

  private Standby boot(long lastEpoch, boolean isPaired) {
    var self = new Standby.Self(lastEpoch, Position.FIRST_SEALED_EPOCH, isPaired, true);
    return new Standby(self, CheapSignatures.KEY.proofs(), new Backoff(), disk, now);
  }

  /** Six seconds of reports. */
  private void hear(Position head, boolean isAtWork, int... from) {
    Promise promise = CheapSignatures.KEY.notary().promise(head.epoch());
    for (int tick = 0; tick < 60; tick++) {
      now += 100;
      standby.update(now, disk, first, true);
      for (int keeper : from) {
        standby.onReport(
            keepers.get(keeper),
            new Report(now, Status.CURRENT, promise, head, isAtWork ? 0 : tick, isAtWork, false));
      }
    }
  }
}
