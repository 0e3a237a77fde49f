package org.keelrow.node;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;

class RelayChoiceTest {
  private final List<Profile> profiles = new ArrayList<>();

  @Test
  void membersSpreadOverTheOldestHubsAndNewOnesChangeNothing() {
    add(RelayChoice.POOL, true, 7400);
    List<Integer> before = relaysOf(5000);
    add(1000, true, 7400);
    assertThat(relaysOf(5000).subList(0, RelayChoice.POOL)).isEqualTo(before);

    var members =
        IntStream.range(5000, 5000 + 100 * RelayChoice.POOL)
            .boxed()
            .collect(groupingBy(member -> relaysOf(member).getFirst(), counting()));
    assertThat(members.values()).hasSize(RelayChoice.POOL).allMatch(n -> n > 60 && n < 140);
  }

  @Test
  void aHubIsListedThoughHundredsAreOlder() {
    add(300, true, 7400);
    assertThat(relaysOf(5000)).contains(299);
  }

  @Test
  void othersThatCanBeDialledComeAfterHubsAndNoNodeIsItsOwnRelay() {
    add(1, false, 7400);
    add(2, true, 7400);
    add(1, true, 0);
    add(1, false, 0);

    assertThat(relaysOf(1)).containsExactly(2, 0);
  }

  private void add(int count, boolean hubs, int port) {
    for (int i = 0; i < count; i++) {
      int account = profiles.size();
      Hash node = Hash.read(new In(nodeOf(account).bytes()));
      var offer = hubs ? new Profile.Offer(1, 1, 1) : null;
      profiles.add(new Profile("a" + account, "h" + account + ":" + port, node, offer));
    }
  }

  private List<Integer> relaysOf(int member) {
    return new RelayChoice(account -> account < profiles.size() ? profiles.get(account) : null)
        .of(nodeOf(member)).stream()
            .map(relay -> Integer.parseInt(relay.address().host().substring(1)))
            .toList();
  }

  private static Fingerprint nodeOf(int account) {
    return Fingerprint.of(ByteBuffer.allocate(Fingerprint.BYTES).putInt(account).array());
  }
}
