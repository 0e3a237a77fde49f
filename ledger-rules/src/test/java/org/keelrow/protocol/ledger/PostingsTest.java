package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.In;

class PostingsTest {
  private static final int QUIET = 0;
  private static final int BUSY = 1;

  private final Postings postings = new Postings(10_000);

  @Test
  void aBusyAccountLosesItsOldestAndCrowdsOutNoOther() {
    pay(QUIET, 1);
    for (int height = 2; height <= 1000; height++) {
      pay(BUSY, height);
    }

    assertThat(heights(postings, QUIET, 0)).containsExactly(1L);
    assertThat(heights(postings, BUSY, 0)).hasSizeBetween(100, 200).isSorted().endsWith(1000L);
    assertThat(startsWithAGap(BUSY, 0)).isTrue();
    assertThat(startsWithAGap(BUSY, 998)).isFalse();
    assertThat(startsWithAGap(QUIET, 0)).isFalse();
    assertThat(heights(postings, BUSY, 998)).containsExactly(999L, 1000L);
  }

  @Test
  void aCopyHasWhatThereWasWhenItWasFrozen() {
    pay(QUIET, 1);
    pay(QUIET, 2);
    var frozen = postings.freeze();
    pay(BUSY, 3);
    List<byte[]> chunks = new ArrayList<>();
    frozen.accept(chunks::add);
    postings.restore(chunks.iterator());

    assertThat(heights(postings, QUIET, 0)).containsExactly(1L, 2L);
    assertThat(heights(postings, BUSY, 0)).isEmpty();
  }

  @Test
  void aCopyKnowsWhichBlocksItWasNeverGiven() {
    pay(QUIET, 10);
    List<byte[]> chunks = new ArrayList<>();
    postings.freeze().accept(chunks::add);
    postings.restore(chunks.iterator());
    pay(QUIET, 11);

    assertThat(startsWithAGap(BUSY, 8)).isTrue();
    assertThat(startsWithAGap(QUIET, 9)).isFalse();
  }

  private boolean startsWithAGap(int account, long after) {
    return In.decode(postings.after(account, after).getFirst().bytes(), Posting::read).isGap();
  }

  private void pay(int account, long height) {
    var balance = new Status.Balance(account, height, 0, 0, 0, 0);
    postings.add(new Block(height, false, List.of(), List.of(balance)), _ -> Set.of());
  }

  private static List<Long> heights(Postings postings, int account, long after) {
    return postings.after(account, after).stream()
        .map(posting -> In.decode(posting.bytes(), Posting::read).height())
        .toList();
  }
}
