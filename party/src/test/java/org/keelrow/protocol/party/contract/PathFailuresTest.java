package org.keelrow.protocol.party.contract;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.party.seam.LeaseFacts;
import org.keelrow.protocol.rules.Refusal;

class PathFailuresTest {
  private static final int WINDOW = 6;
  private static final int HUB = 2;

  private final PathFailures failures = new PathFailures();

  @Test
  void aContractTriesAFailedPathAgainAfterTenWindows() {
    failures.failed(100, WINDOW, declined(1));

    assertThat(isAvoided(1, 100 + 10 * WINDOW)).isTrue();
    assertThat(isAvoided(1, 101 + 10 * WINDOW)).isFalse();
    assertThat(isAvoided(2, 100)).isFalse();
  }

  /** Asking about the height of a failure shows whether it is still held at all. */
  @Test
  void onlyTheFailuresOfTheLastTenWindowsAreHeld() {
    LongStream.rangeClosed(1, 1000).forEach(n -> failures.failed(n, WINDOW, declined(n)));

    assertThat(LongStream.rangeClosed(1, 1000).filter(n -> isAvoided(n, n)))
        .hasSize(10 * WINDOW + 1)
        .endsWith(1000L);
  }

  private boolean isAvoided(long contract, long height) {
    return failures
        .untried(height, WINDOW, new Hash(contract, 0, 0, 0), 1, _ -> List.of(HUB))
        .findAny()
        .isEmpty();
  }

  private static LeaseFacts declined(long contract) {
    var terms =
        new LeaseTerms(
            new Hash(contract, 0, 0, 0),
            List.of(0, HUB, 1),
            List.of(0, 1),
            new Amounts(1, 1),
            1,
            0);
    InvocationHandler facts =
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "address" -> terms.address();
              case "terms" -> terms;
              case "decline" -> new LeaseFacts.Decline(1, Refusal.DECLINED);
              default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            };
    return (LeaseFacts)
        Proxy.newProxyInstance(
            LeaseFacts.class.getClassLoader(), new Class<?>[] {LeaseFacts.class}, facts);
  }
}
