package org.keelrow.protocol.doc;

import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.crypto.Hash;

class InterestTest {
  private static final long BLOCK_MS = 2000;

  @Test
  void lending120000DollarsFor48HoursAtEightPercentEarns52Dollars60() {
    LeaseVersion.Active term =
        new LeaseVersion.Active(1, 0, 86_400, List.of(new LeaseVersion.Loan(0, 80_000)));
    assertThat(term.earnedBy(86_400, 120_000_00, BLOCK_MS)).containsExactly(52_60L);
    assertThat(term.earnedBy(999_999, 120_000_00, BLOCK_MS)).containsExactly(52_60L);
    assertThat(term.earnedBy(0, 120_000_00, BLOCK_MS)).containsExactly(0L);
  }

  @Property
  void interestIsExactOnBothSidesOfWhatFitsALong(
      @ForAll @LongRange(min = 0, max = LeaseTerms.MAX_TOTAL) long total,
      @ForAll @LongRange(min = 0, max = Interest.MAX_RATE_PPM) long rate,
      @ForAll @LongRange(min = 0, max = 1L << 29) long blocks) {
    BigInteger exact =
        LongStream.of(total, rate, blocks, BLOCK_MS)
            .mapToObj(BigInteger::valueOf)
            .reduce(BigInteger.ONE, BigInteger::multiply)
            .divide(BigInteger.valueOf(Duration.ofDays(365).toMillis()));
    assertThat(Interest.fine(total, rate, blocks, BLOCK_MS))
        .isEqualTo(exact.min(BigInteger.valueOf(Interest.MAX_FINE)).longValue());
  }

  @Property
  void eachRenewalLosesLessThanAMillionthOfACent(
      @ForAll @LongRange(min = 1, max = LeaseTerms.MAX_TOTAL) long total,
      @ForAll @LongRange(min = 0, max = Interest.MAX_RATE_PPM) long rate,
      @ForAll @Size(min = 1, max = 12) List<@IntRange(min = 0, max = 86_400) Integer> terms) {
    long from = 0;
    long accrued = 0;
    for (int blocks : terms) {
      List<LeaseVersion.Loan> loans = List.of(new LeaseVersion.Loan(accrued, rate));
      accrued =
          new LeaseVersion.Active(1, from, from + 86_400, loans)
              .fineBy(0, from + blocks, total, BLOCK_MS);
      from += blocks;
    }
    assertThat(Interest.fine(total, rate, from, BLOCK_MS) - accrued)
        .isBetween(0L, terms.size() - 1L);
  }

  @Property
  void everyVerdictRepaysEachHubItsPrincipalAndItsOwnInterest(
      @ForAll long seed, @ForAll @IntRange(min = 1, max = LeaseTerms.MAX_HUBS) int hubs) {
    SplittableRandom random = new SplittableRandom(seed);
    LeaseTerms terms =
        new LeaseTerms(
            Hash.ZERO,
            IntStream.range(0, hubs + 2).boxed().toList(),
            IntStream.range(0, hubs + 1).boxed().toList(),
            new Amounts(random.nextLong(1, 9999), random.nextLong(9999)),
            1,
            1);
    List<Long> interest = random.longs(hubs, 0, 99).boxed().toList();
    for (Verdict verdict :
        List.of(
            new Verdict.Voided(),
            new Verdict.Closed(random.nextLong(terms.total() + 1), interest),
            new Verdict.HandedOff(random.nextInt(hubs + 1), interest))) {
      long[] gained = new long[hubs + 2];
      for (int hop = 0; hop <= hubs; hop++) {
        long owed = verdict.interestOn(hop);
        Proxy proxy = new Proxy(Hash.ZERO, owed + random.nextLong(50), random.nextLong(owed + 1));
        Amounts net = proxy.pays(terms, hop, verdict).minus(proxy.locks(terms));
        gained[hop] += net.first() - proxy.paid();
        gained[hop + 1] += net.second() + proxy.paid();
      }
      for (int hub = 0; hub < hubs; hub++) {
        assertThat(gained[hub + 1])
            .isEqualTo(verdict instanceof Verdict.Voided ? 0 : interest.get(hub));
      }
      assertThat(LongStream.of(gained).sum())
          .isEqualTo(verdict instanceof Verdict.HandedOff ? -terms.total() : 0);
    }
  }
}
