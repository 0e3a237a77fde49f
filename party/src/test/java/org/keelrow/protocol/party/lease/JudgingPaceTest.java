package org.keelrow.protocol.party.lease;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Params;

/** Senders that know only the ledger's count of unjudged pots, on a ledger with default limits. */
class JudgingPaceTest {
  private static final Params PARAMS = Params.DEFAULT;
  private static final int RATION = 1000;
  private static final int CLAIMS_PER_TX = 48;

  @ParameterizedTest
  @CsvSource({"1, 390000, 420", "200, 1950, 420", "2000, 195, 510", "30000, 13, 1340"})
  void togetherTheyNearlyUseTheRationAndLeaveMostPlaces(int senders, int each, int mostBlocks) {
    List<JudgingPace> paces = IntStream.range(0, senders).mapToObj(JudgingPace::new).toList();
    int[] waiting = new int[senders];
    Arrays.fill(waiting, each);
    List<Integer> claims = new ArrayList<>();
    List<Integer> places = new ArrayList<>();
    while (Arrays.stream(waiting).anyMatch(pots -> pots > 0)) {
      int judged = sum(claims.subList(0, Math.max(0, claims.size() - PARAMS.window())));
      int channels = (int) Arrays.stream(waiting).filter(pots -> pots > 0).count();
      long span = JudgingPace.span(PARAMS, senders * each - judged, channels);
      List<Integer> block = new ArrayList<>();
      for (int i = 0; i < senders; i++) {
        JudgingPace pace = paces.get(i);
        pace.atBlock(waiting[i], span);
        while (waiting[i] > 0 && pace.allows()) {
          block.add(Math.min(waiting[i], CLAIMS_PER_TX));
          waiting[i] -= block.getLast();
          pace.spend(block.getLast(), waiting[i]);
        }
      }
      claims.add(sum(block));
      places.add(block.size());
    }
    assertThat(claims).hasSizeLessThanOrEqualTo(mostBlocks);
    assertThat(places).allMatch(used -> used <= PARAMS.blockCap() / 5);
    assertThat(sum(places)).isEqualTo(senders * Math.ceilDiv(each, CLAIMS_PER_TX));
    int queued = 0;
    int mostQueued = 0;
    for (int sent : claims) {
      queued = Math.max(0, queued + sent - RATION);
      mostQueued = Math.max(mostQueued, queued);
    }
    assertThat(mostQueued)
        .as("no claim waits until it is repeated")
        .isLessThan(PARAMS.window() / 3 * RATION);
  }

  private static int sum(List<Integer> counts) {
    return counts.stream().mapToInt(Integer::intValue).sum();
  }
}
