package org.keelrow.keeper.admission;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.seal.LogKey;
import org.keelrow.keeper.seal.Seal;
import org.keelrow.keeper.seal.StateDigest;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.net.Identity;
import org.keelrow.protocol.crypto.Hash;

/** Which keepers a node has now, for a backup that names keepers 0 to 3. */
class LatestListTest {
  private static final long EPOCH = Position.FIRST_SEALED_EPOCH;
  private static final LogKey KEY = new LogKey(Identity.generate());
  private static final List<Endpoint> THEN = keepers(0);
  private static final Seal OLD = seal(KEY, new Membership(THEN), 5);

  @Test
  void twoThatStayedOutweighTwoThatWereLeftBehind() throws Exception {
    Seal now = seal(KEY, new Membership(keepers(2)), 9);

    assertThat(find(THEN, Map.of(0, OLD, 1, OLD, 2, now, 3, now)))
        .isEqualTo(new LatestList(keepers(2), false, EPOCH));
  }

  @Test
  void oneAnswerFromEachListLeadsThroughSeveralChanges() throws Exception {
    Seal left = seal(KEY, new Membership(THEN, keepers(4)), 6);
    Seal leftAgain = seal(KEY, new Membership(keepers(4), keepers(8)), 8);
    Seal now = seal(KEY, new Membership(keepers(8)), 9);

    assertThat(find(THEN, Map.of(0, left, 5, leftAgain, 8, now, 9, now, 10, now)))
        .isEqualTo(new LatestList(keepers(8), true, EPOCH));
  }

  @Test
  void oneKeeperAndThoseThatItNamesChangeNothing() throws Exception {
    Seal lie = seal(new LogKey(Identity.generate()), new Membership(keepers(3)), 99);

    assertThat(find(THEN, Map.of(3, lie, 4, lie, 5, lie, 6, lie)))
        .isEqualTo(new LatestList(THEN, false, 0));
  }

  @Test
  void anAddressThatIsLaterThanTheLogsStays() throws Exception {
    List<Endpoint> edited = new ArrayList<>(THEN);
    edited.set(3, new Endpoint(Address.loopback(33), THEN.get(3).fingerprint()));

    assertThat(find(edited, Map.of(0, OLD, 1, OLD, 33, OLD)))
        .isEqualTo(new LatestList(edited, true, EPOCH));
  }

  @Test
  void aCallHoldsOnlyForTheKeeperThatItWasMadeFor() {
    SealCall call =
        SealCall.decode(new SealCall(KEY.notary().passFor(THEN.get(0).fingerprint())).encode());

    assertThat(call.logAt(THEN.get(0).fingerprint())).isEqualTo(KEY.id());
    assertThat(call.logAt(THEN.get(1).fingerprint())).isNull();
  }

  private static LatestList find(List<Endpoint> old, Map<Integer, Seal> byPort) throws Exception {
    return LatestList.find(
        asked ->
            asked.stream()
                .filter(one -> byPort.containsKey(one.address().port()))
                .collect(
                    toMap(
                        one -> one, one -> Optional.ofNullable(byPort.get(one.address().port())))),
        KEY.proofs()::isSigned,
        old);
  }

  private static Seal seal(LogKey key, Membership members, long entry) {
    Position at = new Position(EPOCH, entry);
    return Seal.decode(
        Objects.requireNonNull(key.notary().copy(at, members, 0, new StateDigest()).value()));
  }

  private static List<Endpoint> keepers(int first) {
    return IntStream.range(first, first + 4)
        .mapToObj(
            i -> new Endpoint(Address.loopback(i), Fingerprint.of(new Hash(i, 0, 0, 0).encode())))
        .toList();
  }
}
