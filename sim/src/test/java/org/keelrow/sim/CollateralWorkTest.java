package org.keelrow.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.YearMonth;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.protocol.store.Records;
import org.keelrow.rules.ForwardTerms;
import org.keelrow.rules.LotUnit;
import org.keelrow.rules.PricingDates;
import org.keelrow.rules.Waits;

/** What fixings cost a desk's book. Give {@code -Dforwards=100000} to time a large one. */
class CollateralWorkTest {
  private static final int FORWARDS = Integer.getInteger("forwards", 1000);
  private static final int DESK = 0;
  private static final int PUBLISHER = 2;
  private static final int FIRST_HUB = 3;
  private static final int HUBS = 3;
  private static final long PRICE = 100_00;

  private final BareParties parties =
      new BareParties(
          new Params(2000, 300, 30, 86_400, Params.AS_MANY_AS_FIT, 0, 1),
          3,
          HUBS,
          Stamps::keyOf,
          _ -> Stamps.SCHEME);
  private int posts;

  @Test
  void aFixingGivesWorkOnlyForTheContractsThatItWarnsOf() {
    var trusting =
        new Policy(
            new Policy.Trading(true, List.of(), 0, 250_000, false),
            Policy.DEFAULT.lending(),
            Policy.DEFAULT.rebalancing(),
            Policy.TrustLimits.none(List.of(PUBLISHER)));
    parties.get(1).party().onCommand(0, "trust", new Command.SetPolicy(trusting));
    for (int n = 0; n < FORWARDS; n++) {
      var terms =
          new ForwardTerms(
              Side.FIRST,
              "C5",
              PUBLISHER,
              PricingDates.weekdaysOf(YearMonth.of(1971, 1 + n % 12)),
              50_000,
              1,
              LotUnit.DAY,
              PRICE + n % 100,
              1,
              4_00,
              4_00,
              Waits.usual(50_000, 86_400));
      parties
          .get(DESK)
          .party()
          .onCommand(
              n,
              "open " + n,
              new Command.Open(
                  1,
                  terms.rules(),
                  terms.toBlob(),
                  "",
                  Route.via(List.of(FIRST_HUB + n % HUBS)),
                  Ask.Scope.USUAL,
                  true));
      if (n % 100 == 99) {
        parties.settle();
        parties.nextBlock();
      }
    }
    assertThat(parties.done).isEqualTo(FORWARDS);
    // New leases have work of their own for some windows.
    for (int block = 0; block < 200; block++) {
      parties.nextBlock();
      parties.settle();
    }

    assertThat(publish("the first fixing", PRICE).warnings).isZero();
    for (int n = 1; n <= 5; n++) {
      // A flush reads 256 contracts at most. In a large book, a few leases are due in any block.
      assertThat(publish("a quiet fixing", PRICE - n).flushes).isLessThanOrEqualTo(FORWARDS / 5000);
    }
    for (int n = 1; n <= 3; n++) {
      assertThat(publish("a hundredth pass", PRICE + 99 - 3_00 - n).warnings)
          .isEqualTo(FORWARDS / 100);
    }
    parties.restart(DESK);
    assertThat(publish("a start, and the rest pass", PRICE - 7_00).warnings)
        .isEqualTo(FORWARDS * 97L / 100);
  }

  private record Work(int flushes, long warnings) {}

  private Work publish(String what, long value) {
    var posted = new Command.PostFixings.Value("C5", ++posts, value, LotUnit.DAY.word(), false);
    parties
        .get(PUBLISHER)
        .party()
        .onCommand(0, "post " + posts, new Command.PostFixings(List.of(posted), true, posts));
    parties.flush(PUBLISHER);
    long start = System.nanoTime();
    parties.nextBlock();
    int flushes = 0;
    long warnings = 0;
    for (; parties.get(DESK).party().hasWork(); flushes++) {
      warnings +=
          parties.flush(DESK).writes().stream()
              .filter(write -> Records.kind(write.key()) == Records.Kind.EVENTS)
              .flatMap(write -> Journal.decode(requireNonNull(write.value())).stream())
              .filter(event -> event.kind() == Event.Kind.COLLATERAL_LOW)
              .count();
    }
    System.out.printf(
        "%s: %d warnings in %.1f ms%n", what, warnings, (System.nanoTime() - start) / 1e6);
    parties.settle();
    return new Work(flushes, warnings);
  }
}
