package org.keelrow.protocol.party.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.crypto.Hash;

class AgendaTest {
  private record Entry(long height, Hash address) {}

  @Test
  void aStandbysEntriesComeInTheirTurnAndNotAllAtOnce() {
    Set<Hash> book =
        LongStream.range(0, 1000).mapToObj(i -> new Hash(0, i, 0, 0)).collect(Collectors.toSet());
    Agenda agenda =
        new Agenda(
            new TreeMap<>(
                Map.of(
                    0L, book, 2L, Set.of(new Hash(2, 0, 0, 0)), 9L, Set.of(new Hash(9, 0, 0, 0)))));
    agenda.add(1, new Hash(1, 0, 0, 0));

    List<Long> heights = new ArrayList<>();
    while (agenda.hasDue(5)) {
      assertThat(agenda.size()).isLessThan(10);
      heights.add(agenda.take().w0());
    }

    assertThat(heights).hasSize(1002).isSorted();
    assertThat(agenda.hasDue(9)).isTrue();
  }

  @Test
  void givesEachEntryOnceAndOnlyWhenItIsDue() {
    Random random = new Random(1);
    Agenda agenda = new Agenda();
    Set<Entry> waiting = new HashSet<>();
    for (long height = 0; height < 300; height++) {
      for (int i = random.nextInt(height < 100 ? 400 : 2); i > 0; i--) {
        Entry entry = new Entry(height + random.nextInt(50), new Hash(random.nextInt(40), 1, 2, 3));
        agenda.add(entry.height, entry.address);
        waiting.add(entry);
      }
      List<Entry> given = new ArrayList<>();
      while (agenda.hasDue(height)) {
        given.add(new Entry(height, agenda.take()));
      }
      long now = height;
      assertThat(given)
          .containsExactlyInAnyOrderElementsOf(
              waiting.stream().filter(e -> e.height == now).toList());
    }
  }
}
