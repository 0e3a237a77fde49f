package org.keelrow.keeper.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message.Summary;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.crypto.Hash;

/** Which keepers a node has now, for a backup that names keepers 0 to 3. */
class SuccessorsTest {
  private static final List<Endpoint> THEN = keepers(0);

  @Test
  void twoThatStayedOutweighTwoThatWereLeftBehind() {
    Summary old = says(THEN, 5);
    Summary now = says(keepers(2), 9);

    assertThat(successors(Map.of(0, old, 1, old, 2, now, 3, now))).isEqualTo(keepers(2));
    assertThat(successors(Map.of(0, says(THEN, 99), 1, old, 2, now, 3, now))).isEqualTo(keepers(2));
  }

  @Test
  void oneKeeperAndThoseThatItNamesChangeNothing() {
    Summary lie = says(keepers(3), 99);

    assertThat(successors(Map.of(3, lie, 4, lie, 5, lie, 6, lie))).isEqualTo(THEN);
  }

  private static List<Endpoint> successors(Map<Integer, Summary> answers) {
    return Recovery.survey(
            asked ->
                asked.stream()
                    .map(one -> new Recovery.Disk(one, answers.get(one.address().port())))
                    .toList(),
            THEN.getFirst().fingerprint(),
            THEN,
            null,
            null)
        .successorsOf(THEN);
  }

  private static Summary says(List<Endpoint> keepers, long entry) {
    return new Summary(
        0,
        Status.CURRENT,
        Promise.NONE,
        new Position(Position.FIRST_SEALED_EPOCH, entry),
        new Membership(keepers),
        false);
  }

  private static List<Endpoint> keepers(int first) {
    return IntStream.range(first, first + 4)
        .mapToObj(
            i -> new Endpoint(Address.loopback(i), Fingerprint.of(new Hash(i, 0, 0, 0).encode())))
        .toList();
  }
}
