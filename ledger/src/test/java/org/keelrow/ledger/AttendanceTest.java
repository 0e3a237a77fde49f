package org.keelrow.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.ledger.KeeperRoll.Listed;
import org.keelrow.ledger.KeeperRoll.Report;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.crypto.Hash;

class AttendanceTest {
  private static final int NODE = 99;
  private static final Profile ANN = new Profile("ann", "", new Hash(0, 0, 0, NODE), null);

  @Test
  void aMemberNeedsAMajorityOfTheKeepersThatItsNodeNames() {
    assertThat(isDefended(naming(NODE, 1, 2, 3, 4), seeing(1, 2), seeing(3))).isTrue();
    assertThat(isDefended(naming(NODE, 1, 2, 3, 4), seeing(1, 2), seeing(2, 7, 8, 9))).isFalse();
    assertThat(isDefended(naming(NODE, 1, 2, 3, 4, 5, 6), seeing(1, 2, 3))).isFalse();
  }

  @Test
  void nobodyElseVouchesForAMember() {
    assertThat(isDefended(seeing(1, 2, 3, 4))).isFalse();
    assertThat(isDefended(seeing(NODE, 1, 2, 3, 4))).isFalse();
    assertThat(isDefended(naming(98, 1, 2, 3, 4), seeing(1, 2, 3, 4))).isFalse();
  }

  @Test
  void anOldCopysListDoesNotOutweighTheNewOne() {
    assertThat(isDefended(naming(NODE, 1, 2, 3, 4), naming(NODE, 5, 6, 7, 8), seeing(1, 2, 3, 4)))
        .isFalse();
  }

  private static boolean isDefended(Report... reports) {
    return new Attendance(List.of(reports)).isDefended(ANN);
  }

  private static Report naming(int node, int... keepers) {
    List<Endpoint> cards =
        IntStream.of(keepers)
            .mapToObj(one -> new Endpoint(Address.loopback(one), process(one)))
            .toList();
    return new Report(List.of(new Listed(process(node), cards)), List.of(process(node)));
  }

  private static Report seeing(int... processes) {
    return new Report(
        List.of(), IntStream.of(processes).mapToObj(AttendanceTest::process).toList());
  }

  private static Fingerprint process(int number) {
    return Fingerprint.of(new Hash(0, 0, 0, number).encode());
  }
}
