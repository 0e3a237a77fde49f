package org.keelrow.deploy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.crypto.Signature;

class PaymentHistoryTest {
  private static final Item.Transfer FIRST = payment(0, "Malm\u00f6-17");
  private static final Item.Transfer SECOND = payment(1, "margin-18");

  @TempDir Path folder;

  @Test
  void whileAPaymentIsUnknownNoOtherIsSignedUnlessConfirmed() {
    var history = new PaymentHistory(2, List.of(), List.of(SECOND));

    assertThatThrownBy(() -> history.requireUnused(FIRST.reference(), false))
        .hasMessageContaining("lacks 1 of the treasury's 2 payments");
    assertThatCode(() -> history.requireUnused("margin-19", true)).doesNotThrowAnyException();
    assertThatThrownBy(() -> history.requireUnused(SECOND.reference(), true))
        .hasMessageContaining("An earlier payment");
  }

  @Test
  void aCopyRemembersWhatTheArchiveHasDropped() {
    var record = new SignedPayments(folder.resolve("payments"));
    record.add(signed(SECOND));
    record.remember(7, new PaymentHistory(2, List.of(), List.of(FIRST, SECOND)));

    var later = new PaymentHistory(2, record.remembered(), List.of());

    assertThat(later.has(FIRST)).isTrue();
    assertThatCode(() -> later.requireUnused("margin-19", false)).doesNotThrowAnyException();
    assertThat(record.all()).hasSize(2);
  }

  /** Another copy's payment may have taken its number. */
  @Test
  void whatWasOnlySignedFillsNoGap() {
    var record = new SignedPayments(folder.resolve("payments"));
    record.add(signed(FIRST));
    record.remember(7, new PaymentHistory(2, List.of(), List.of(SECOND)));

    var later = new PaymentHistory(2, record.remembered(), List.of());

    assertThatThrownBy(() -> later.requireUnused("margin-19", false))
        .hasMessageContaining("lacks 1");
    assertThat(record.all()).map(SignedPayments::transferIn).contains(FIRST);
  }

  @Test
  void anAccentIsTheSameInEitherEncoding() {
    assertThat(new PaymentHistory(1, List.of(), List.of(FIRST)).has(payment(1, "Malmo\u0308-17")))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MALMO\u0308-17",
        "Malm\u00f6-17 ",
        "\ufeffMalm\u00f6\u00a0-17\r",
        "Malm\u00f6\u201117",
        "Malm\u00f6-17\ufe0f",
        "Malmo-\uff117"
      })
  void aReferenceThatWasRetypedIsRefusedAndTheEarlierNamed(String retyped) {
    var history = new PaymentHistory(1, List.of(), List.of(FIRST));

    assertThatThrownBy(() -> history.requireUnused(retyped, true))
        .hasMessageContaining(FIRST.reference());
  }

  @Test
  void aDottedCapitalIsTheSameLetter() {
    assertThat(PaymentHistory.areAlike("\u0130zmir-17", "izmir-17")).isTrue();
    assertThat(PaymentHistory.areAlike("izmir-1-7", "izmir-17")).isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "Troms\u00f8,Tromso",
    "\u0141\u00f3d\u017a,Lodz",
    "\u0110\u00e0 N\u1eb5ng,Da Nang",
    "\u00c6r\u00f8,aero",
    "\u0152uvre,oeuvre",
    "\u00deorl\u00e1ksh\u00f6fn,Thorlakshofn",
    "Ey\u00f0i,Eydi",
    "STRA\u1e9eE,Stra\u00dfe"
  })
  void soIsALetterWhoseAccentIsNoSeparateMark(String written, String typed) {
    assertThat(PaymentHistory.areAlike(written + "-17", typed + "-17")).isTrue();
    assertThat(PaymentHistory.areAlike(written + "-17", typed + "-18")).isFalse();
  }

  private static Item.Transfer payment(long sequence, String reference) {
    return new Item.Transfer(sequence, 3, 100, reference);
  }

  private static Tx signed(Item.Transfer transfer) {
    return new Tx(7, 60, List.of(transfer), new Signature(new byte[64]));
  }
}
