package org.keelrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Store;
import org.keelrow.protocol.store.Unshown;
import org.keelrow.protocol.store.Write;

class DefendedRecordsTest {
  private static final byte[] KEY = Records.key(1, Records.Kind.CONTRACT, Hash.ZERO);
  private static final Duration LONG = Duration.ofMinutes(1);

  @Test
  void aReadWaitsUntilKeepersCanReadTheVersion() {
    Store store = new DefendedRecords(changing(over(1, 3), over(1, 3), whole(3)), LONG);
    assertThat(store.get(KEY)).isEqualTo(whole(3));
  }

  @Test
  void aStreamOfPaymentsDoesNotHoldUpAListing() {
    Store store = new DefendedRecords(changing(over(1, 3), over(1, 3), over(3, 5)), LONG);
    List<byte[]> listed = new ArrayList<>();
    store.scan(KEY, KEY, (_, value) -> listed.add(value));
    assertThat(listed).containsExactly(over(1, 3));
  }

  @Test
  void withNoMoreSavesAnUnshownVersionIsNotRead() {
    Duration brief = Duration.ofMillis(5);
    Store stuck = new DefendedRecords(changing(over(1, 3)), brief);
    assertThatThrownBy(() -> stuck.get(KEY)).hasMessageContaining("waiting for its keepers");
    assertThatThrownBy(() -> stuck.scan(KEY, KEY, (_, _) -> true)).isInstanceOf(Refused.class);
  }

  @Test
  void aVersionThatWasSavedOutOfSightOfTheLedgerIsReadOnlyAfterItsNews() {
    var isLate = new AtomicBoolean();
    var saves = new LateSaves(isLate::get);
    Store blind =
        saves.guard(
            changing(whole(3)),
            () -> {
              throw new IllegalStateException("no news");
            });
    saves.onSaved(List.of(new Write(KEY, whole(3))));
    assertThat(blind.get(KEY)).isEqualTo(whole(3));

    isLate.set(true);
    saves.onSaved(List.of(new Write(KEY, whole(3))));
    assertThatThrownBy(() -> blind.get(KEY)).hasMessage("no news");
    assertThatThrownBy(() -> blind.scan(KEY, KEY, (_, _) -> true)).hasMessage("no news");
    assertThat(saves.guard(changing(whole(3), whole(1)), () -> {}).get(KEY)).isEqualTo(whole(1));
  }

  private static byte[] over(long shown, long held) {
    return new Unshown(new Answer.OnContract(version(shown))).before(whole(held));
  }

  private static byte[] whole(long number) {
    return Records.beginContract(version(number)).toBytes();
  }

  private static Cosigned<ContractVersion> version(long number) {
    Signature any = new Signature(new byte[64]);
    return new Cosigned<>(
        new ContractVersion(Hash.ZERO, number, 0, Hash.ZERO, false, 0, Blob.EMPTY), any, any);
  }

  /** Each read finds the next value, until the last. */
  private static Store changing(byte[]... values) {
    Deque<byte[]> left = new ArrayDeque<>(List.of(values));
    return new Store() {
      @Override
      public byte[] get(byte[] key) {
        return left.size() > 1 ? left.remove() : left.element();
      }

      @Override
      public void scan(byte[] prefix, byte[] from, BiPredicate<byte[], byte[]> visitor) {
        var _ = visitor.test(KEY, get(KEY));
      }
    };
  }
}
