package org.keelrow.node.api.blotter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Instant;
import java.time.YearMonth;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.api.sheet.Period;
import org.keelrow.api.v1.BlotterRow.State;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.ContractView.Phase;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Side;
import org.keelrow.rules.ForwardOperation;
import org.keelrow.rules.ForwardState;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.Waits;

class TradeMatchingTest {
  private static final int BUYER = 0;
  private static final int SELLER = 1;
  private static final long ASK = 7;
  private static final YearMonth MONTH = YearMonth.of(2030, 3);
  private static final long BLOCKS_AN_HOUR = 1800;

  private final TradeMatching matching = at("2030-01-01T00:00:00Z");
  private final TradeNote buy = row(true, 100);
  private final TradeNote sell = row(false, 100);
  private final long cutOff = matching.cutOff(buy.trade());
  private final ForwardTerms agreed = usual(buy.trade(), cutOff);
  private int made;

  @Test
  void aRowExpiresAsItsMonthEndsAndNothingIsSignedForItAfterThat() {
    TradeMatching before = at("2030-03-31T23:00:00Z");
    assertThat(before.next(buy, List.of()).offer()).isTrue();
    assertThat(before.lastToSign(buy.standing(1, 9))).isEqualTo(9);
    assertThat(before.lastToSign(buy)).isEqualTo(before.clock().height() + BLOCKS_AN_HOUR - 1);
    assertThat(at("2030-04-01T00:00:00Z").next(buy, List.of()).note().state())
        .isEqualTo(State.EXPIRED);
  }

  @Test
  void anOfferThatStillStandsAsItsMonthEndsIsWithdrawn() {
    TradeMatching after = at("2030-04-01T00:00:00Z");
    ContractView own =
        contract(Side.FIRST, Phase.OPENING, usual(buy.trade(), after.cutOff(buy.trade())));
    assertThat(after.next(buy, List.of(own)).decisions())
        .containsExactly(new Command.WithdrawAsk(own.address(), ASK, TradeMatching.TAKEN_BACK));
  }

  @Test
  void onlyTheBuyerOffersAndOnlyOneOfferAtATime() {
    assertThat(matching.next(buy, List.of()).offer()).isTrue();
    assertThat(matching.next(sell, List.of()).offer()).isFalse();

    // The row does not name the offer, as after a crash between saving the two.
    ContractView sent = contract(Side.FIRST, Phase.OPENING, agreed);
    TradeMatching.Move move = matching.next(buy, List.of(sent));
    assertThat(move.offer()).isFalse();
    assertThat(move.note().contract()).isEqualTo(sent.address());
  }

  @Test
  void aReplacedRowWithdrawsOnlyItsOwnOffer() {
    ContractView others = contract(Side.FIRST, Phase.OPENING, agreed);
    ContractView own = contract(Side.FIRST, Phase.OPENING, agreed);
    TradeNote row = buy.with(State.WAITING, own.address(), "");
    TradeMatching.Move move = matching.replaced(row, List.of(others, own));
    assertThat(move.decisions())
        .containsExactly(new Command.WithdrawAsk(own.address(), ASK, TradeMatching.TAKEN_BACK));
    assertThat(matching.isFinished(move.note())).isFalse();
    assertThat(matching.isFinished(matching.replaced(move.note(), List.of(others)).note()))
        .isTrue();
  }

  @Test
  void anOfferThatItsOwnNodeRefusedIsRepeatedSoonAndIsNoRejection() {
    OfferPace pace = new OfferPace(Params.DEFAULT);
    pace.offered(buy, Hash.ZERO, 100);
    TradeNote offered = buy.with(State.DIFFERS, Hash.of(new byte[1]), "party-1 has price $1.01");
    TradeNote after = matching.next(offered, List.of()).note();
    assertThat(pace.nextOffer(after, Hash.ZERO)).isLessThan(100 + Params.DEFAULT.window());
    assertThat(after.state()).isEqualTo(State.RETRYING);
  }

  @Test
  void anAmendedRowWaitsForItsOldOfferToDie() {
    TradeNote amended = row(true, 101);
    ContractView old = contract(Side.FIRST, Phase.OPENING, agreed);
    TradeMatching.Move standing = matching.next(amended, List.of(old));
    assertThat(standing.decisions())
        .containsExactly(new Command.WithdrawAsk(old.address(), ASK, TradeMatching.TAKEN_BACK));
    assertThat(standing.offer()).isFalse();
    assertThat(standing.note().detail()).contains("before it was amended");
    assertThat(matching.next(amended, List.of(contract(Side.FIRST, Phase.FAILED, agreed))).offer())
        .isTrue();
  }

  @Test
  void theSellerApprovesOneOfTwoEqualOffersAndNeverTheOther() {
    ContractView one = invitation(agreed);
    ContractView other = invitation(agreed);
    assertThat(matching.next(sell, List.of(one, other)).decisions())
        .containsExactly(
            new Command.Decide(
                one.address(),
                ASK,
                true,
                "",
                matching.clock().height() + 90 * 24 * BLOCKS_AN_HOUR - 1));
    for (Phase taken : List.of(Phase.OPENING, Phase.LIVE)) {
      ContractView first = contract(Side.SECOND, taken, agreed);
      assertThat(matching.next(sell, List.of(other, first)).decisions()).isEmpty();
    }
  }

  @Test
  void aCutOffFromAnotherClockIsNearEnough() {
    ContractView offer = invitation(usual(buy.trade(), cutOff + 11 * BLOCKS_AN_HOUR));
    assertThat(matching.next(sell, List.of(offer)).note().state()).isEqualTo(State.OPENING);
  }

  @Test
  void anOfferThatDiffersInAnyTermIsRejectedWithTheDifference() {
    PricingDates month = agreed.dates();
    assertRejected(invitation(usual(row(true, 101).trade(), cutOff)), "price $1.01, not $1.00");
    assertRejected(invitation(usual(buy.trade(), cutOff - 13 * BLOCKS_AN_HOUR)), "a maturity at");
    assertRejected(invitation(terms(Side.FIRST, month, 500)), "a rounding step");
    var old = new ForwardTerms(Side.FIRST, "C5", 2, month, cutOff, 5, LotUnit.DAY, 100, 1, 30, 40);
    assertRejected(invitation(old), "rules for late values");
    assertRejected(invitation(agreed.with(new Waits(2, cutOff + 2))), "rules for late values");
    assertRejected(invitation(terms(Side.SECOND, month, 1)), "you as the buyer, not the seller");
    assertRejected(
        invitation(terms(Side.FIRST, PricingDates.of(List.of(month.first())), 1)), "pricing dates");
    Blob update = new ForwardOperation.Collateral(0, 9000).toBlob();
    assertRejected(contract(Side.SECOND, Phase.INVITED, agreed, update), "an update");
  }

  @Test
  void aRejectionWordsTheDifferencesForTheBuyer() {
    var offered = new Trade(SELLER, true, "C5", 2, Period.of(MONTH), 5, LotUnit.DAY, 101, 31, 30);
    assertThat(matching.next(sell, List.of(invitation(usual(offered, cutOff)))).decisions())
        .map(decision -> ((Command.Decide) decision).reason())
        .containsExactly(
            "its blotter has price $1.00, not $1.01; own_collateral $0.30, not $0.31;"
                + " their_collateral $0.40, not $0.30");
  }

  @Test
  void aContractThatOpenedByTrustOrByHandIsCheckedAndNotOpenedAgain() {
    List<ContractView> live = List.of(contract(Side.FIRST, Phase.LIVE, agreed));
    assertThat(matching.next(buy, live).note().state()).isEqualTo(State.OPENED);
    TradeMatching.Move other = matching.next(row(true, 99), live);
    assertThat(other.offer()).isFalse();
    assertThat(other.note().state()).isEqualTo(State.OPENED_DIFFERENTLY);
    assertThat(other.note().detail()).isEqualTo("the contract has price $1.00, not $0.99");
  }

  @Test
  void aCancelledOrExpiredRowNeitherOffersNorApproves() {
    TradeNote cancelled = sell.with(State.CANCELLED, Hash.ZERO, "");
    assertThat(matching.next(cancelled, List.of(invitation(agreed))).decisions()).isEmpty();
    assertThat(matching.next(buy.with(State.CANCELLED, Hash.ZERO, ""), List.of()).offer())
        .isFalse();
    TradeMatching.Move late = at("2030-04-05T00:00:00Z").next(buy, List.of());
    assertThat(late.offer()).isFalse();
    assertThat(late.note().state()).isEqualTo(State.EXPIRED);
  }

  @Test
  void aRowThatExpiredByAWrongClockGoesOnOnceTheClockIsRight() {
    TradeMatching ahead = at("2031-01-01T00:00:00Z");
    TradeNote expired = ahead.next(buy, List.of()).note();
    assertThat(expired.state()).isEqualTo(State.EXPIRED);
    assertThat(ahead.isFinished(expired)).isTrue();
    assertThat(matching.isFinished(expired)).isFalse();
    assertThat(matching.next(expired, List.of()).offer()).isTrue();
  }

  @Test
  void aRefusedOpenShowsTheStateThatItWouldHaveHad() {
    Blob state = TermsMapping.stateOf(contract(Side.FIRST, Phase.FAILED, agreed));
    assertThat(ForwardState.of(state).lots()).isEqualTo(agreed.lots());
  }

  @Test
  void aRowIsReadBackAsItWasSaved() {
    TradeNote note = sell.with(State.DIFFERS, Hash.of(new byte[1]), "détail").standing(0, 77);
    assertThat(TradeNote.of(new Blob(note.encode()))).isEqualTo(note);
  }

  @Test
  void aRowThatAnEarlierReleaseSavedHasNoEndYet() {
    Out old = new Out().u8(1).text("T1").text("").text("dry").put(sell.trade());
    old.u8(State.ENTERED.getNumber()).put(Hash.ZERO).text("");
    assertThat(TradeNote.of(new Blob(old.toBytes()))).isEqualTo(sell);
  }

  @Test
  void aLapsedRowApprovesNothingAndWithdrawsItsOffer() {
    assertThat(matching.next(sell.standing(0, 49), List.of(invitation(agreed))).decisions())
        .isEmpty();
    ContractView offer = contract(Side.FIRST, Phase.OPENING, agreed);
    assertThat(matching.next(buy.standing(0, 49), List.of(offer)).decisions())
        .containsExactly(new Command.WithdrawAsk(offer.address(), ASK, TradeMatching.TAKEN_BACK));
  }

  @Test
  void aSaleDoesNotCallBackAnOfferThatWasRejectedWhileItStood() {
    List<ContractView> rejected = failed(invitation(agreed), "rejected by this end", 40);
    TradeNote earlier = matching.next(sell.standing(30, 900_000), rejected).note();
    TradeNote later = matching.next(sell.standing(45, 900_000), rejected).note();
    SaleNotices notices = new SaleNotices(SELLER, 86_400);
    assertThat(notices.isOwed(earlier, rejected, 50)).isFalse();
    assertThat(notices.isOwed(later, rejected, 50)).isTrue();
    // The lower account would otherwise speak first once the offer is old.
    assertThat(new SaleNotices(-1, 86_400).isOwed(earlier, rejected, 100_000)).isFalse();
  }

  @Test
  void aSaleSaysThatItsOfferWasRejectedByHand() {
    TradeNote row = sell.standing(30, 900_000);
    TradeNote after =
        matching.next(row, failed(invitation(agreed), "rejected by this end", 40)).note();
    assertThat(after.state()).isEqualTo(State.RETRYING);
    assertThat(after.detail()).contains("rejected by hand");
    ContractView dearer = invitation(usual(row(true, 101).trade(), cutOff));
    assertThat(matching.next(row, failed(dearer, "rejected by this end", 40)).note().state())
        .isEqualTo(State.DIFFERS);
  }

  @ParameterizedTest
  @CsvSource({
    "40,standing,true",
    "50,standing,true",
    "50,none,true",
    "40,ended,false",
    "50,ended,false"
  })
  void aPersonStopsARowOnlyAfterItsImport(long offeredAt, String atImport, boolean stopped) {
    for (TradeNote row : List.of(buy, sell)) {
      boolean buying = row.trade().buying();
      ContractView offer =
          buying ? contract(Side.FIRST, Phase.OPENING, agreed) : invitation(agreed);
      List<ContractView> ended =
          failed(offer, buying ? ContractView.WITHDRAWN : "rejected by this end", offeredAt);
      List<ContractView> then =
          switch (atImport) {
            case "standing" -> List.of(offer);
            case "ended" -> ended;
            default -> List.of();
          };
      TradeMatching.Move move = matching.next(matching.amid(matching.start(row, 0), then), ended);
      TradeNote later = matching.next(move.note(), ended).note();
      assertThat(buying ? move.offer() : new SaleNotices(SELLER, 86_400).isOwed(later, ended, 60))
          .isEqualTo(!stopped);
    }
  }

  private static List<ContractView> failed(ContractView offer, String reason, long offeredAt) {
    return List.of(
        new ContractView(
            offer.address(),
            offer.terms(),
            offer.side(),
            "T1",
            Phase.FAILED,
            offer.version(),
            null,
            Amounts.NONE,
            List.of(),
            List.of(),
            false,
            null,
            0,
            reason,
            offeredAt,
            null,
            false,
            Map.of()));
  }

  private void assertRejected(ContractView offer, String difference) {
    TradeMatching.Move move = matching.next(sell, List.of(offer));
    assertThat(move.decisions())
        .map(Command.Decide.class::cast)
        .extracting(Command.Decide::contract, Command.Decide::ask, Command.Decide::approve)
        .containsExactly(tuple(offer.address(), ASK, false));
    assertThat(move.note().state()).isEqualTo(State.DIFFERS);
    assertThat(move.note().detail()).contains(difference);
  }

  private static TradeMatching at(String time) {
    return new TradeMatching(
        new BlockClock(50, Instant.parse(time), 2000), 86_400, id -> "party-" + id, _ -> false);
  }

  private static TradeNote row(boolean buying, long price) {
    int peer = buying ? SELLER : BUYER;
    long own = buying ? 30 : 40;
    var trade =
        new Trade(peer, buying, "C5", 2, Period.of(MONTH), 5, LotUnit.DAY, price, own, 70 - own);
    return new TradeNote("T1", "", "dry", trade, State.ENTERED, Hash.ZERO, "", 0, 0);
  }

  private static ForwardTerms usual(Trade trade, long cutOff) {
    return trade.terms(cutOff, 86_400, 2000).first();
  }

  private ForwardTerms terms(Side buyer, PricingDates dates, long step) {
    return new ForwardTerms(
        buyer,
        "C5",
        2,
        dates,
        cutOff,
        5,
        LotUnit.DAY,
        100,
        step,
        30,
        40,
        Waits.usual(cutOff, 86_400));
  }

  private ContractView invitation(ForwardTerms forward) {
    return contract(Side.SECOND, Phase.INVITED, forward);
  }

  private ContractView contract(Side side, Phase phase, ForwardTerms forward) {
    return contract(side, phase, forward, Blob.EMPTY);
  }

  private ContractView contract(Side side, Phase phase, ForwardTerms forward, Blob operation) {
    Hash nonce = Hash.of(new byte[++made]);
    var terms = new ContractTerms(BUYER, SELLER, forward.rules(), forward.toBlob(), nonce);
    // Version 3 with no lease is what is left of an open that was signed and refused.
    Hash lease = phase == Phase.LIVE ? nonce : Hash.ZERO;
    var version = new ContractVersion(terms.address(), 3, 0, lease, false, 0, Blob.EMPTY);
    var open = new Step(Side.FIRST, ASK, Step.Kind.MOVE, operation, 0, Hash.ZERO);
    List<Ask> asks = List.of(new Ask(open, Route.ANY, 1000, Ask.Stage.WAITING));
    return new ContractView(
        terms.address(),
        terms,
        side,
        "T1",
        phase,
        version,
        null,
        Amounts.NONE,
        List.of(),
        asks,
        false,
        null,
        0,
        "",
        0,
        null,
        false,
        Map.of());
  }
}
