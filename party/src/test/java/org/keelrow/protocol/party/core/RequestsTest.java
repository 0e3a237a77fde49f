package org.keelrow.protocol.party.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Store;

/** A mark that 0.5.0 saved has no digest, and is filed long after another request took its id. */
class RequestsTest {
  private static final long ID = 7;
  private static final Hash CONTRACT = new Hash(1, 2, 3, 4);
  private static final Command.Once TRANSFER = new Command.Transfer(1, 500);

  /** Nothing here replies or writes. */
  @SuppressWarnings("NullAway")
  private final Requests requests =
      new Requests(new Empty(), 0, new Batches(), new LedgerTime(), null);

  @Test
  void itLeavesAFailedRequestFailed() {
    requests.refused(ID, TRANSFER, new Reply.Failed(Refusal.INSUFFICIENT_FUNDS, "too little"));
    requests.fileWithoutDigest(ID, CONTRACT, 2);
    assertThatThrownBy(() -> requests.begin(ID, TRANSFER)).hasMessageContaining("too little");
  }

  @Test
  void itLeavesARequestThatIsWaitedForPending() {
    assertThat(requests.begin(ID, TRANSFER)).isNull();
    requests.await(ID, Hash.ZERO, 1);
    requests.fileWithoutDigest(ID, CONTRACT, 2);
    assertThat(requests.begin(ID, TRANSFER)).isNull();
  }

  @Test
  void itLeavesARequestThatNobodyWaitsForPending() {
    assertThat(requests.begin(ID, TRANSFER)).isNull();
    requests.fileWithoutDigest(ID, CONTRACT, 2);
    assertThat(requests.begin(ID, TRANSFER)).isNull();
  }

  private static final class Empty implements Store {
    @Override
    public byte @Nullable [] get(byte[] key) {
      return null;
    }

    @Override
    public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {}
  }
}
