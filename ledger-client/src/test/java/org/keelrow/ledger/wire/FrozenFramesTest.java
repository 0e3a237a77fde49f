package org.keelrow.ledger.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.ledger.client.Receipt;
import org.keelrow.ledger.client.ReplicaState;
import org.keelrow.ledger.client.Seats;
import org.keelrow.protocol.chain.Given;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Alarm;
import org.keelrow.protocol.store.Records;

/**
 * What a keeper of 0.9.0 sends to a replica of any later release, and reads from it. Never change
 * these bytes, whatever the edition: such a keeper may be all that defends a member.
 */
class FrozenFramesTest {
  private static final String ZERO = "00".repeat(32);
  private static final Bookmark SEEN = new Bookmark(9, Hash.ZERO, false);

  @Test
  void aKeepersRequests() {
    var windows = List.of(7, Request.Follow.ONLY_WINDOWS, Request.Follow.EVERY_ACCOUNT);
    assertSent(
        "10 01 03 07 ffffffff07 fdffffff07 01 05 01 09" + ZERO + "00 00",
        new Request.Follow(windows, 5L, SEEN));
    List<Blob> one = List.of(new Blob(new byte[] {2, 3}));
    assertSent("01 02 01 020203", new Request.Submit(Traffic.OTHER_ANSWERS, one));
    assertSent("01 01 01 020203", new Request.Submit(Traffic.LEASE_ANSWERS, one));
    assertSent("01 00 01 020203", new Request.Submit(Traffic.TRANSACTIONS, one));
    assertSent("03", new Request.Probe());
    assertSent("06", new Request.Describe());
    assertSent("0f", new Request.AskSeats());
    assertSent("13", new Request.WatchSeats());
  }

  @Test
  void aReplicasReplies() {
    Blob channel = Alarm.subjectOf(Records.key(0, Records.Kind.CHANNEL, 4));
    assertRead(
        "09 010000000000000004 02 0708 05 02 40",
        new Alarm(channel, List.of(7, 8), new Given(5, 2), 64),
        in -> Alarm.read(in).orElseThrow());
    assertRead(
        "09 010000000000000004 00 808080808080808040 02 40",
        new Alarm(channel, List.of(), new Given(Long.MAX_VALUE, 2), 64),
        in -> Alarm.read(in).orElseThrow());
    assertRead(
        "06 01 00 00 0107 01",
        new BlockPart(6, true, List.of(), new byte[] {7}, true),
        BlockPart::read);
    assertRead("09" + ZERO + "00", SEEN, Bookmark::read);
    assertRead("02 06", new ReplicaState(ReplicaState.Role.LEADER, 6), ReplicaState::read);
    assertRead("00", Receipt.QUEUED, Receipt::read);
    assertRead("01 10 0161", new Receipt(Refusal.ALREADY_DONE.because("a")), Receipt::read);
    assertThat(List.of(Frames.MOVE_ON, Frames.ROOM_TO_SPARE, Frames.EDITION))
        .containsExactly(0x7fffffffL, 0x7ffffffeL, 0x7ffffffdL);
    assertThat(Frames.refusal(2, Refusal.OVERLOADED.because("a")))
        .isEqualTo(bytes("01 02 00 03 0161"));
  }

  @Test
  void theReplicasThatAKeeperLearnsOf() {
    byte[] seats = bytes("01 01 00 03613a31 20" + ZERO + "00");
    assertThat(In.decode(seats, Seats::read).replicas().getFirst().address()).hasToString("a:1");
    assertThat(In.decode(seats, Seats::read).encode()).isEqualTo(seats);
  }

  private static void assertSent(String hex, Request request) {
    assertThat(request.isFrozen()).isTrue();
    assertThat(Frames.request(2, Hash.ZERO, request)).isEqualTo(bytes("01 02" + ZERO + hex));
  }

  private static void assertRead(String hex, Writable value, Function<In, Writable> reader) {
    byte[] frame = bytes("01 02 01" + hex);
    assertThat(Frames.reply(2, value)).isEqualTo(frame);
    In in = new In(frame);
    assertThat(Frames.readId(in)).isEqualTo(2);
    assertThat(Frames.readResult(in, reader).encode()).isEqualTo(value.encode());
  }

  private static byte[] bytes(String hex) {
    return HexFormat.of().parseHex(hex.replace(" ", ""));
  }
}
