package org.keelrow.keeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

/** What an operator's consent covers, when the node has run on since the survey. */
class RecoveryConsentTest {
  private static final Fingerprint LOG = Fingerprint.parse("a".repeat(64));
  private static final List<Endpoint> KEEPERS =
      IntStream.range(0, 4)
          .mapToObj(i -> new Endpoint(Address.loopback(i), Fingerprint.parse(("" + i).repeat(64))))
          .toList();

  @Test
  void thePrintedEntryHoldsWhileTheLogGrowsUnconfirmed() {
    for (int answering : List.of(1, 2)) {
      String printed = survey(answering, entry(19), entry(19)).consent();

      assertThat(survey(answering, entry(21), entry(19)).isCoveredBy(printed)).isTrue();
    }
  }

  @Test
  void anEntryIsNoStandingPermission() {
    String printed = survey(1, entry(19), entry(19)).consent();
    Position inALaterEpoch = new Position(Position.FIRST_SEALED_EPOCH + 1, 19);

    assertThat(survey(1, entry(18), entry(18)).isCoveredBy(printed)).isFalse();
    assertThat(survey(1, entry(18), entry(19)).isCoveredBy(printed)).isFalse();
    assertThat(survey(1, entry(21), entry(25)).isCoveredBy(printed)).isFalse();
    assertThat(survey(1, inALaterEpoch, entry(19)).isCoveredBy(printed)).isFalse();
    assertThat(survey(1, entry(21), Position.START).isCoveredBy("0")).isFalse();
  }

  @Test
  void thePrintedOptionCoversNoGreaterLossAfterTheSameEntry() {
    String twoAbsent = survey(2, entry(19), entry(25)).consent();

    assertThat(survey(1, entry(19), entry(25)).isCoveredBy(twoAbsent)).isFalse();
    assertThat(survey(2, entry(19), entry(900)).isCoveredBy(twoAbsent)).isFalse();
  }

  @Test
  void aYesDoesNotCoverSavesThatWereConfirmedSince() {
    Recovery shown = survey(1, entry(19), entry(19));

    assertThat(survey(1, entry(19), entry(25)).risksNoMoreThan(shown)).isFalse();
    assertThat(survey(1, entry(21), entry(25)).risksNoMoreThan(shown)).isFalse();
  }

  @Test
  void aYesCoversALongerLogButNotAShorterOneOrFewerKeepers() {
    Recovery shown = survey(2, entry(20), entry(19));

    assertThat(survey(2, entry(21), entry(19)).risksNoMoreThan(shown)).isTrue();
    assertThat(survey(2, entry(25), entry(25)).risksNoMoreThan(shown)).isTrue();
    assertThat(survey(2, entry(19), entry(19)).risksNoMoreThan(shown)).isFalse();
    assertThat(survey(1, entry(20), entry(19)).risksNoMoreThan(shown)).isFalse();
  }

  @Test
  void blankKeepersOfAChangeThatWasGivenUpCanBeDeclaredLost() {
    List<Endpoint> survivors = KEEPERS.subList(0, 2);
    Recovery stuck = changingTo(Status.BLANK, Position.START);
    Recovery found = stuck.withoutAbandoned(survivors);

    assertThat(stuck.isNeeded()).isFalse();
    assertThat(found.isNeeded()).isTrue();
    assertThat(found.absent()).isEqualTo(KEEPERS.subList(2, 4));
    assertThat(found.mayLoseSaves()).isFalse();
    assertThat(stuck.withoutAbandoned(KEEPERS).absent()).isEmpty();
    assertThat(changingTo(Status.CURRENT, entry(19)).withoutAbandoned(survivors).absent())
        .isEmpty();
    assertThat(changingTo(Status.CATCHING_UP, entry(20)).withoutAbandoned(survivors).absent())
        .isEmpty();
  }

  private static Recovery changingTo(Status status, Position head) {
    var joint = new Membership(KEEPERS.subList(0, 2), KEEPERS);
    var old = new Summary(1, Status.CURRENT, Promise.NONE, entry(19), joint, false);
    var added = new Summary(1, status, Promise.NONE, head, joint, false);
    List<Recovery.Disk> disks =
        IntStream.range(0, KEEPERS.size())
            .mapToObj(i -> new Recovery.Disk(KEEPERS.get(i), i < 2 ? old : added))
            .toList();
    return new Recovery(
        disks, joint, entry(19), entry(18), LastSave.running(LOG, entry(18)), false);
  }

  private static Recovery survey(int answering, Position head, Position saved) {
    var members = new Membership(KEEPERS);
    var summary = new Summary(1, Status.CURRENT, Promise.NONE, head, members, false);
    List<Recovery.Disk> disks =
        IntStream.range(0, KEEPERS.size())
            .mapToObj(i -> new Recovery.Disk(KEEPERS.get(i), i < answering ? summary : null))
            .toList();
    return new Recovery(disks, members, Position.START, saved, LastSave.running(LOG, saved), false);
  }

  private static Position entry(long seq) {
    return new Position(Position.FIRST_SEALED_EPOCH, seq);
  }
}
