package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Verdict;

/**
 * What release 0.1.0 made of the logs and images in {@code ledger-logs-1.gz}. Never write that file
 * again. The logs are of {@link Colluders} in small blocks, with the hash of every block.
 */
class ReleasedDataTest {
  private static final int ANY = Integer.MAX_VALUE;

  private static final Params PARAMS = Market.params(30, Market.WINDOW, Params.AS_MANY_AS_FIT);

  private record Step(List<Checked> offered, Hash block) {}

  private record Log(Params params, List<Step> steps) {}

  private final List<Log> logs;
  private final List<byte[]> bareQueued;
  private final List<byte[]> bareOpen;
  private final List<byte[]> bareEnded;

  ReleasedDataTest() throws IOException {
    try (InputStream file =
        new GZIPInputStream(requireNonNull(getClass().getResourceAsStream("/ledger-logs-1.gz")))) {
      In in = new In(file.readAllBytes());
      logs =
          in.list(
              ANY,
              _ ->
                  new Log(
                      Params.read(in),
                      in.list(ANY, _ -> new Step(in.list(ANY, Checked::read), Hash.read(in)))));
      bareQueued = in.list(ANY, _ -> in.bytes(ANY));
      bareOpen = in.list(ANY, _ -> in.bytes(ANY));
      bareEnded = in.list(ANY, _ -> in.bytes(ANY));
    }
  }

  @Test
  void itsLogsGiveTheSameBlocks() {
    assertThat(logs).hasSize(12);
    for (Log log : logs) {
      Ledger ledger = released(log.params).ledger;
      for (Step step : log.steps) {
        step.offered.forEach(ledger::offer);
        assertThat(Hash.of(ledger.nextBlock(0, ANY, false).encode())).isEqualTo(step.block);
      }
    }
  }

  @Test
  void aBareHandOffThatIsNotOverStopsTheReplica() {
    Checked logged =
        new Checked.Items(Market.A, 99, List.of(Market.handOff(Market.lease(0), 0, null)));
    for (Runnable opening :
        List.<Runnable>of(
            () -> released(PARAMS).ledger.offer(logged),
            () -> open(bareQueued),
            () -> open(bareOpen))) {
      assertThatThrownBy(opening::run)
          .isInstanceOf(Malformed.class)
          .hasMessageContaining("release 0.1.0");
    }
  }

  @Test
  void anImageFromAfterABareHandOffOpensWhole() {
    Ledger ledger = open(bareEnded);
    assertThat(requireNonNull(ledger.lease(Market.lease(0).address())).verdict())
        .isEqualTo(new Verdict.Voided());
    assertThat(Market.chunks(ledger.image())).containsExactlyElementsOf(bareEnded);
  }

  private static Market released(Params params) {
    return new Market(params, Edition.FIRST, Bet.BOOK);
  }

  private static Ledger open(List<byte[]> image) {
    Market m = released(PARAMS);
    return Ledger.read(m.genesis, m.scheme, Bet.BOOK, image.iterator());
  }
}
