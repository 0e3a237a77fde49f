package org.keelrow.keeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

class LastSaveTest {
  private static final Fingerprint LOG = Fingerprint.parse("ab".repeat(32));
  private static final Position END = new Position(Position.FIRST_SEALED_EPOCH, 7);
  private static final List<Endpoint> KEEPERS =
      IntStream.range(0, 4)
          .mapToObj(i -> new Endpoint(Address.loopback(i), Fingerprint.parse(("" + i).repeat(64))))
          .toList();
  private static final List<Fingerprint> LOST = List.of(KEEPERS.getLast().fingerprint());

  @Test
  void noPermissionThatRelease09LeftOnADiskIsBelieved() {
    for (LastSave stored :
        List.of(
            LastSave.ofNewLog(LOG, KEEPERS),
            LastSave.afterLoss(LOG, Position.START, List.of()),
            LastSave.afterLoss(LOG, new Position(1, 7), List.of()),
            LastSave.afterLoss(LOG, END, LOST),
            LastSave.givingUpSaves(LOG, Position.START, LOST),
            LastSave.givingUpSaves(LOG, END, List.of()))) {
      LastSave believed = LastSave.decode(stored.withoutPermission().encode());

      assertThat(believed.isFinal() || believed.sawLoss()).as("%s", stored).isFalse();
      assertThat(believed.isOfUnbegunLog()).isEqualTo(stored.isOfNewLog());
      assertThat(believed.givesUpSaves()).isEqualTo(stored.givesUpSaves());
    }
  }

  @Test
  void aPlannedFolderHoldsNone() {
    LastSave planned = LastSave.planned(LOG, KEEPERS, Instant.now());

    assertThat(planned.isFinal()).isFalse();
    assertThat(planned.withPermissionToBegin().isOfNewLog()).isTrue();
    assertThat(planned.afterAttemptWith(planned.withPermissionToBegin())).isEqualTo(planned);
  }

  @Test
  void aStopWithAllSavesCountsOnlyForTheOnlyCopy() {
    for (LastSave own :
        List.of(LastSave.closed(LOG, END), LastSave.afterLoss(LOG, END, List.of()))) {
      assertThat(own.withoutPermission()).isEqualTo(own);
      assertThat(own.besideAnotherCopy()).isEqualTo(LastSave.running(LOG, END));
    }
  }

  @Test
  void aRecoveryThatIsCutShortLeavesTheDiskKnowingWhatItWouldHaveGivenUp() {
    LastSave left =
        LastSave.running(LOG, END.next()).afterAttemptWith(LastSave.givingUpSaves(LOG, END, LOST));

    assertThat(left.position()).isEqualTo(END.next());
    assertThat(left.isFinal()).isFalse();
    assertThat(left.givesUpSaves()).isTrue();
  }
}
