package org.keelrow.protocol.party;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.crypto.Hash;

class OpenPaceTest {
  private static final List<Integer> PATH = List.of(1, 2);

  private final OpenPace pace = new OpenPace();
  private final List<Hash> waiting = new ArrayList<>();
  private final Queue<Hash> atHub = new ArrayDeque<>();
  private final Map<Hash, Long> begunAt = new HashMap<>();
  private final List<Hash> answered = new ArrayList<>();
  private long height;
  private long asked;
  private long longestAtHub;

  @Test
  void promptHubsHaveNoLimit() {
    block(10, 10);
    block(50_000, 50_000);
    assertThat(answered).hasSize(50_010);
  }

  @Test
  void aSlowHubStaysBusyWithAShortQueueAndOpensKeepTheirOrder() {
    for (int i = 0; i < 30; i++) {
      block(3000, 1000);
    }
    assertThat(answered).hasSize(30_000);
    longestAtHub = 0;
    for (int i = 0; i < 60; i++) {
      block(0, 1000);
    }
    assertThat(answered)
        .hasSize(90_000)
        .isSortedAccordingTo((a, b) -> Long.compare(a.w0(), b.w0()));
    assertThat(longestAtHub).isLessThanOrEqualTo(OpenPace.LATE);
    block(0, 0);
    block(5000, 0);
    assertThat(waiting).isEmpty();
  }

  @Test
  void anAbsentHubHoldsUpOnlyItsOwnPathsAndItsReturnIsNoticed() {
    for (int i = 0; i < 3 * OpenPace.STUCK; i++) {
      block(100, 0);
    }
    assertThat(atHub.size()).isLessThanOrEqualTo(100 * OpenPace.LATE + 2 * OpenPace.FEWEST);
    assertThat(pace.tryBegin(Hash.ZERO, List.of(3), height)).isTrue();
    for (int i = 0; i < OpenPace.STUCK; i++) {
      block(0, 10_000);
    }
    assertThat(answered).hasSize((int) asked);
  }

  @Test
  void aPromptHubIsNotBlamedForASlowOneOnItsPaths() {
    for (int i = 0; i < 10; i++) {
      block(3000, 1000);
      for (int j = 0; j < 100 * (i + 1); j++) {
        Hash open = new Hash(0, i, j, 1);
        assertThat(pace.tryBegin(open, List.of(PATH.getFirst(), 3), height)).isTrue();
        pace.answered(open, height);
      }
    }
    assertThat(waiting).isNotEmpty();
  }

  /** As when they are withdrawn, or the other end gives them up. */
  @Test
  void opensThatStopAskingLeaveTheLine() {
    for (int i = 0; i < 5; i++) {
      block(3000, 1000);
    }
    assertThat(waiting).hasSizeGreaterThan(3000);
    waiting.clear();
    for (int i = 0; i < 2 * OpenPace.STUCK; i++) {
      block(1, 1000);
    }
    block(100, 1000);
    assertThat(waiting).isEmpty();
  }

  private void block(int newOpens, int capacity) {
    height++;
    for (int i = 0; i < newOpens; i++) {
      waiting.add(new Hash(++asked, asked, 0, 0));
    }
    waiting.removeIf(this::begin);
    for (int i = 0; i < capacity && !atHub.isEmpty(); i++) {
      Hash open = atHub.remove();
      pace.answered(open, height);
      answered.add(open);
      longestAtHub = Math.max(longestAtHub, height - begunAt.getOrDefault(open, 0L));
    }
  }

  private boolean begin(Hash open) {
    begunAt.put(open, height);
    return pace.tryBegin(open, PATH, height) && atHub.add(open);
  }
}
