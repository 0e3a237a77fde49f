package org.keelrow.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

class StartingSnapshotTest {
  private static final int OWN = 1;
  private static final Status.Contract RECORDED = claim(1, null);

  private final Directory directory = new Directory(Ed25519.SCHEME);
  private final StartingSnapshot snapshot =
      new StartingSnapshot(
          new Store() {
            @Override
            public byte @Nullable [] get(byte[] key) {
              return Arrays.equals(key, Records.keyOf(OWN, RECORDED)) ? key : null;
            }

            @Override
            public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {}
          },
          directory,
          account -> account == OWN);

  @Test
  void aStrangersFinishedClaimsAreDroppedButStillBarTheirContracts() {
    Status open = claim(2, new Status.Window(0, 5, 35));
    Status.Contract invented = claim(3, null);
    snapshot.add(9, List.of(RECORDED, invented));
    assertThat(last(9, open)).containsExactly(RECORDED, open);
    assertThat(directory.isClaimed(invented.address())).isTrue();
    assertThat(directory.isClaimed(claim(4, null).address())).isFalse();
  }

  @Test
  void aThawClearsNoOtherClaimThoughTheAddressesBeginAlike() {
    Status.Contract frozen = claim(3, null);
    Hash twin = new Hash(3, 0, 0, 1);
    var thawed =
        new Status.Contract(twin, 0, OWN, ContractVersion.initial(twin), null, 0, false, true);

    snapshot.add(9, List.of(frozen, thawed));
    assertThat(directory.isClaimed(frozen.address())).isTrue();
    directory.apply(new Block(10, false, List.of(), List.of(thawed)));

    assertThat(directory.isClaimed(frozen.address())).isTrue();
    assertThat(directory.isClaimed(twin)).isFalse();
  }

  @Test
  void partsOfASnapshotThatNeverEndedAreDropped() {
    snapshot.add(8, List.of(claim(1, new Status.Window(0, 5, 9))));
    assertThat(last(9, RECORDED)).containsExactly(RECORDED);
  }

  private List<Status> last(long height, Status status) {
    return snapshot.endingWith(new Block(height, true, List.of(), List.of(status))).statuses();
  }

  private static Status.Contract claim(long id, Status.@Nullable Window window) {
    Hash address = new Hash(id, 0, 0, 0);
    return new Status.Contract(address, 0, OWN, ContractVersion.initial(address), window);
  }
}
