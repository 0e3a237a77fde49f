package org.keelrow.drill.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.drill.market.Roster;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Verdict;

/** A block comes each second. The last version is drafted at 100, and the lease claimed at 250. */
class UnshownVersionsTest {
  private static final int END = 1;
  private static final int HUB = 0;
  private static final int WINDOW = 30;
  private static final long CLAIMED = 250;
  private static final LeaseTerms TERMS =
      new LeaseTerms(Hash.ZERO, List.of(END, HUB, 2), List.of(0, 1), new Amounts(1, 1), 40, 0);
  private static final LeaseVersion.Active FIRST = term(1, 10, 400);
  private static final LeaseVersion.Active SECOND = term(2, 100, 500);
  private static final LeaseVersion.Closed CLOSE = new LeaseVersion.Closed(1, 100, List.of(0L));

  private record Outage(int party, long from, long until) {}

  private final List<Outage> outages = new ArrayList<>(List.of(new Outage(END, 101, 1000)));
  private final Misconduct misconduct = new Misconduct();

  @Test
  void theLastVersionOfAnEndThatWentDownAsItSignedMayLose() {
    assertThat(explains(FIRST, SECOND, null, true)).isTrue();
    assertThat(explainsALostClose()).isTrue();
  }

  @Test
  void aFirstTermMayOnlyIfItIsUnnamedAndItsEndWasDownByTheArmBy() {
    outages.set(0, new Outage(END, TERMS.armBy() + 1, 1000));
    assertThat(explains(null, FIRST, null, false)).isFalse();
    outages.set(0, new Outage(END, TERMS.armBy(), 1000));
    assertThat(explains(null, FIRST, null, false)).isTrue();
    assertThat(explains(null, FIRST, null, true)).isFalse();
  }

  @Test
  void noVersionThatHasCountedMay() {
    assertThat(explains(null, SECOND, null, false)).as("a renewed term").isFalse();
    assertThat(explains(null, FIRST, CLOSE, false)).as("a closed term").isFalse();
    assertThat(explains(FIRST, SECOND, CLOSE, false)).as("a closed renewal").isFalse();
    assertThat(explains(FIRST, term(3, 100, 600), null, true)).as("a renewed renewal").isFalse();
    assertThat(explains(SECOND, SECOND.endingAt(600), null, true)).as("an extension").isFalse();
  }

  @ParameterizedTest(name = "down from {0} until {1}: {2}")
  @CsvSource({"190,1000,true", "191,1000,false", "101,270,true", "101,269,false", "0,0,false"})
  void theEndMustBeDownFromItsRoundUntilTheWindowsLastThird(long from, long until, boolean passes) {
    outages.set(0, new Outage(END, from, until));
    assertThat(explainsALostClose()).isEqualTo(passes);
  }

  @Test
  void anEndThatCameBackInBetweenHadToShowIt() {
    outages.set(0, new Outage(END, 101, 200));
    outages.add(new Outage(END, 202, 1000));
    assertThat(explainsALostClose()).isFalse();
  }

  @ParameterizedTest(name = "the hub is down from {0}: {1}")
  @CsvSource({"101,false", "110,true"})
  void keepersMustAnswerIfTheEndOutlivedItsHub(long from, boolean passes) {
    outages.set(0, new Outage(END, 110, 1000));
    outages.add(new Outage(HUB, from, 200));
    assertThat(explainsALostClose()).isEqualTo(passes);
  }

  @Test
  void aCheatsClaimIsNeverExcused() {
    misconduct.disputes(TERMS.address());
    assertThat(explainsALostClose()).isFalse();
  }

  @Test
  void aRenewalThatAHubHadBeforeTheClaimMustStand() {
    Hash lease = TERMS.address();
    assertThat(decidedOn(FIRST).lostThoughItCounted(lease, SECOND.deadline(), CLAIMED - 1))
        .isTrue();
    assertThat(decidedOn(FIRST).lostThoughItCounted(lease, SECOND.deadline(), CLAIMED)).isFalse();
    assertThat(decidedOn(SECOND).lostThoughItCounted(lease, SECOND.deadline(), CLAIMED - 1))
        .isFalse();
  }

  @ParameterizedTest(name = "the end is down from {0}: {1}")
  @CsvSource({"116,false", "117,true"})
  void soMustOneThatItsFirstEndHadTimeToShow(long from, boolean fails) {
    outages.set(0, new Outage(END, from, 1000));
    Hash lease = TERMS.address();
    assertThat(decidedOn(FIRST).lostThoughItWasShown(lease, END, SECOND.deadline(), 100))
        .isEqualTo(fails);
    assertThat(decidedOn(SECOND).lostThoughItWasShown(lease, END, SECOND.deadline(), 100))
        .isFalse();
  }

  @Test
  void theSilenceOfAHubThatCheatsExcusesNoKeeper() {
    outages.set(0, new Outage(END, 110, 1000));
    assertThat(explainsALostClose()).isTrue();
    misconduct.cheats(HUB);
    assertThat(explainsALostClose()).isFalse();
  }

  private boolean explainsALostClose() {
    return explains(FIRST, FIRST, CLOSE, false);
  }

  private boolean explains(
      LeaseVersion.@Nullable Active stood,
      LeaseVersion.Active held,
      LeaseVersion.@Nullable Closed close,
      boolean named) {
    return decidedOn(stood)
        .explain(new LeasePapers(TERMS.address(), TERMS, held, close, false), named);
  }

  private UnshownVersions decidedOn(LeaseVersion.@Nullable Active stood) {
    LedgerRecord ledger = new LedgerRecord(new Roster(1, 2, 3));
    Verdict verdict = stood == null ? new Verdict.Voided() : new Verdict.HandedOff(0, List.of(0L));
    for (long height = 1; height <= CLAIMED + WINDOW; height++) {
      Status status =
          new Status.Lease(
              TERMS.address(),
              TERMS.parties(),
              stood,
              null,
              null,
              height < CLAIMED + WINDOW ? null : verdict,
              null,
              0);
      List<Status> statuses = height < CLAIMED ? List.of() : List.of(status);
      ledger.onBlock(new Block(height, true, List.of(), statuses), nanosAt(height));
    }
    return new UnshownVersions(ledger, this::wasDown, misconduct, WINDOW);
  }

  private boolean wasDown(int party, long from, long to) {
    return outages.stream()
        .anyMatch(
            one -> one.party == party && nanosAt(one.from) <= to && from <= nanosAt(one.until));
  }

  private static long nanosAt(long height) {
    return Duration.ofSeconds(height).toNanos();
  }

  private static LeaseVersion.Active term(int number, long from, long deadline) {
    return new LeaseVersion.Active(number, from, deadline, List.of(), true);
  }
}
