package org.keelrow.ledger.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.ledger.StatusSnapshot;

class SnapshotEncoderTest {
  private final SnapshotEncoder encoder = new SnapshotEncoder();

  private static List<Status> statuses(long height, int account) {
    return List.of(new Status.Time(height, 1000), new Status.Balance(account, 5, 0, 0, 0, 0));
  }

  private Parts encode(long height, int account) {
    List<Integer> byLane = Collections.nCopies(Lane.values().length, 0);
    var head = new Block(height, true, byLane, statuses(height, account));
    return encoder.encode(new StatusSnapshot(head, Stream::empty), Blob.EMPTY);
  }

  private static List<Status> read(Parts parts) {
    List<Status> all = new ArrayList<>();
    for (In in = new In(parts.next().statuses()); !in.isDone(); ) {
      all.add(Status.read(in));
    }
    return all;
  }

  @Test
  void followersAtOneHeightShareThePublicBytesAndNothingElse() {
    assertThat(encode(7, 1).directory().element()).isSameAs(encode(7, 2).directory().element());
    assertThat(read(encode(7, 3))).isEqualTo(statuses(7, 3));
    assertThat(read(encode(8, 3))).isEqualTo(statuses(8, 3));
  }
}
