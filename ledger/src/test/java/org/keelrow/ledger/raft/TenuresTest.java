package org.keelrow.ledger.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.crypto.Hash;

class TenuresTest {
  private static final List<Endpoint> FIRST = List.of(card(0, "a"), card(1, "b"), card(2, "c"));
  private static final List<Endpoint> EDITED = List.of(card(0, "a"), card(1, "b"), card(2, "d"));

  @TempDir Path data;

  @Test
  void anAddressIsNewOnlyOnceMostReplicasListIt() {
    var _ = listing(FIRST).dated();
    Membership restarted = listing(EDITED);
    restarted.noteDated(1, Seats.founding(FIRST));
    assertThat(restarted.dated()).isEqualTo(Seats.founding(EDITED));

    restarted.noteDated(1, Seats.founding(EDITED));
    assertThat(listing(EDITED).dated().seats())
        .map(seat -> seat.sinceMs() > 0)
        .containsExactly(false, false, true);
  }

  @Test
  void aReplicaThatHasAlwaysDialledInItsOwnWaySeesNoMove() {
    Membership odd = listing(EDITED);
    odd.noteDated(1, Seats.founding(FIRST));
    odd.noteDated(2, Seats.founding(FIRST));
    assertThat(odd.dated()).isEqualTo(Seats.founding(EDITED));
  }

  private Membership listing(List<Endpoint> cards) {
    return new Membership(data, cards, cards.getFirst().fingerprint(), null);
  }

  private static Endpoint card(int replica, String host) {
    return new Endpoint(
        new Address(host, 7400), Fingerprint.of(new Hash(replica, 0, 0, 0).encode()));
  }
}
