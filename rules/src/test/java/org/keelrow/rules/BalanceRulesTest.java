package org.keelrow.rules;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;

class BalanceRulesTest {
  private static final ContractRules RULES = StandardRules.BOOK.named(BalanceRules.NAME);
  private static final Blob PARAMS = new BalanceTerms(new Amounts(100, 50), 900).toBlob();

  @Test
  void paymentsNetOutAndStandAtMaturity() {
    Blob state = pay(pay(RULES.start(PARAMS), Side.FIRST, 30), Side.SECOND, 70);
    assertThat(RULES.value(PARAMS, state)).isEqualTo(40);
    assertThat(RULES.outcome(PARAMS, state, new FixingBook())).isEqualTo(40);
    assertThat(RULES.stakes(PARAMS, state)).isEqualTo(new Amounts(100, 50));
    assertThat(RULES.maturity(PARAMS)).isEqualTo(900);
  }

  @Test
  void nobodyPaysMoreThanTheyHaveOrLessThanACent() {
    Blob emptied = pay(RULES.start(PARAMS), Side.SECOND, 50);
    assertThatThrownBy(() -> pay(emptied, Side.SECOND, 1))
        .isInstanceOfSatisfying(
            Refused.class,
            refused -> assertThat(refused.code()).isEqualTo(Refusal.INSUFFICIENT_FUNDS));
    assertThatThrownBy(() -> pay(emptied, Side.FIRST, -1)).isInstanceOf(Refused.class);
  }

  private static Blob pay(Blob state, Side by, long cents) {
    return RULES.apply(PARAMS, state, by, new BalancePayment(cents).toBlob());
  }
}
