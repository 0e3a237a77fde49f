package org.keelrow.keeper.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.client.Consent.Stage;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;

class ConsentTest {
  private static final Fingerprint LOG = Fingerprint.parse("ab".repeat(32));
  private static final Position END = new Position(Position.FIRST_SEALED_EPOCH, 7);
  private static final List<Endpoint> KEEPERS =
      IntStream.range(0, 4)
          .mapToObj(i -> new Endpoint(Address.loopback(i), Fingerprint.parse(("" + i).repeat(64))))
          .toList();
  private static final List<Fingerprint> LOST = List.of(KEEPERS.getLast().fingerprint());
  private static final LastSave YES = LastSave.givingUpSaves(LOG, END, LOST);

  private final Map<Fingerprint, String> open = new HashMap<>();
  private @Nullable LastSave held;
  private long nanos;
  private final Consent consent = new Consent(note -> held = note, () -> nanos);

  @Test
  void aStartGoesOnOnlyOnceItHasConnectedAndTheCommandHasConfirmedSince() {
    assertThat(consent.offer(YES)).isEqualTo(Stage.OFFERED);
    connect(0, 1);
    assertThat(mayStep()).isFalse();
    assertThat(consent.confirm(YES)).isEqualTo(Stage.OFFERED);

    connect(2);
    assertThat(mayStep()).isFalse();
    assertThat(consent.offer(YES)).isEqualTo(Stage.CONNECTED);
    assertThat(consent.confirm(LastSave.afterLoss(LOG, END, LOST))).isEqualTo(Stage.NONE);
    assertThat(consent.confirm(YES)).isEqualTo(Stage.CONFIRMED);

    nanos += Duration.ofDays(1).toNanos();
    assertThat(mayStep()).isTrue();
    assertThat(held).isEqualTo(YES);
  }

  @Test
  void itEndsOnceAKeeperMayHaveChangedItsDisk() {
    confirm();

    open.put(KEEPERS.getFirst().fingerprint(), "after a restart");

    assertThatThrownBy(this::mayStep).isInstanceOf(StartRefused.class);
    assertThat(held).isNull();
    assertThat(consent.confirm(YES)).isEqualTo(Stage.NONE);
  }

  @Test
  void aKeeperThatWasDeclaredLostCannotEndIt() {
    connect(3);
    confirm();

    open.remove(LOST.getFirst());

    assertThat(mayStep()).isTrue();
  }

  @Test
  void anOfferWhoseCommandWasKilledHoldsUpNoStartForLong() {
    var _ = consent.offer(YES);
    nanos += Duration.ofMinutes(1).toNanos();

    assertThatThrownBy(this::mayStep).isInstanceOf(StartRefused.class);
    assertThat(held).isNull();
    assertThat(mayStep()).isTrue();
  }

  private void confirm() {
    var _ = consent.offer(YES);
    connect(0, 1, 2);
    assertThat(mayStep()).isFalse();
    assertThat(consent.confirm(YES)).isEqualTo(Stage.CONFIRMED);
  }

  private void connect(int... keepers) {
    IntStream.of(keepers).forEach(i -> open.put(KEEPERS.get(i).fingerprint(), "first"));
  }

  private boolean mayStep() {
    return consent.allows(KEEPERS, KEEPERS, open);
  }
}
