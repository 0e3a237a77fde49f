package org.keelrow.protocol.party.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.crypto.Hash;

class AgendaTest {
  private record Entry(long height, Hash address) {}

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
