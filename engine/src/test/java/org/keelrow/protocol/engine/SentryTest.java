package org.keelrow.protocol.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;

class SentryTest {
  private static final LeaseVersion TERM = new LeaseVersion.Active(1, 0, 99, List.of());
  private static final Answer HELD =
      new Answer.OnLease(Hash.ZERO, new SignedLease(TERM, List.of()), List.of());
  private static final Status.Window WINDOW = new Status.Window(0, 1, 31);
  private static final List<Integer> PATH = List.of(0, 1, 2);

  private final List<Answer> sent = new ArrayList<>();
  private final Sentry sentry =
      new Sentry(
          new Store() {
            @Override
            public byte[] get(byte[] key) {
              return Records.begin(HELD).toBytes();
            }

            @Override
            public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
              throw new UnsupportedOperationException("a sentry only looks records up");
            }
          },
          sent::add);

  @Test
  void aClaimIsAnsweredWithNoPartyAndRepeatedUntilTheLedgerShowsIt() {
    block(1, new Status.Lease(Hash.ZERO, PATH, null, WINDOW, null, null, null, 0));
    block(2);
    assertThat(sent).containsExactly(HELD);
    block(3);
    assertThat(sent).containsExactly(HELD, HELD);
    block(4, new Status.Lease(Hash.ZERO, PATH, TERM, WINDOW, null, null, null, 0));
    block(6);
    assertThat(sent).hasSize(2);
  }

  private void block(long height, Status... statuses) {
    sentry.onBlock(new Block(height, false, List.of(), List.of(statuses)), account -> account > 0);
  }
}
