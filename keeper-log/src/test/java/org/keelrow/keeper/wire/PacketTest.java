package org.keelrow.keeper.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.keelrow.keeper.quorum.Entry;
import org.keelrow.keeper.quorum.Membership;
import org.keelrow.keeper.quorum.Message;
import org.keelrow.keeper.quorum.Position;
import org.keelrow.keeper.quorum.Promise;
import org.keelrow.keeper.quorum.Status;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.store.Write;

class PacketTest {
  private static final Fingerprint NODE = Fingerprint.of(new byte[Fingerprint.BYTES]);
  private static final Position AT = new Position(1L << 60, 300);
  private static final Promise PROVEN = new Promise(4, new Blob(new byte[] {5, 6}));
  private static final List<Write> WRITES =
      List.of(
          new Write(new byte[] {0, 0, 0, 1, 2}, new byte[] {7, 8}),
          new Write(new byte[] {0, 0, 0, 1, 3, 9}, new byte[0]),
          new Write(new byte[] {0, 0, 0, 2, 2}, null));
  private static final List<Entry> ENTRIES =
      List.of(new Entry(AT, AT.epoch() + 1, Writes.encode(WRITES)));
  private static final List<Endpoint> KEEPERS = List.of(new Endpoint(Address.loopback(7100), NODE));
  private static final List<Message> MESSAGES =
      List.of(
          new Message.Fence(1, Promise.unproven(2), List.of()),
          new Message.Fence(1, PROVEN, KEEPERS),
          new Message.Append(1, 2, AT, 3, 4, true, ENTRIES),
          new Message.State(1, -5, Status.CURRENT, PROVEN, AT, Message.State.NO_MATCH, true),
          new Message.Probe(-9),
          new Message.OverQuota("full"),
          new Message.Room(7, 8),
          new Message.Watch(-4, true),
          new Message.Report(-4, Status.CURRENT, PROVEN, AT, 31, true, false),
          new Message.Resign(9),
          new Message.StandbySeen(true),
          new Message.Summary(0, Status.BLANK, Promise.NONE, AT, Membership.NONE, true),
          new Message.Summary(
              -3, Status.CATCHING_UP, PROVEN, AT, new Membership(KEEPERS, KEEPERS), false),
          new Message.Fetch(List.of(AT, Position.START)),
          new Message.Entries(AT, 7, ENTRIES),
          new Message.Copy(AT, 3, true, Writes.encode(WRITES)),
          new Message.NextPart());

  @Test
  void everyMessageRoundTrips() {
    for (Message message : MESSAGES) {
      Packet packet = new Packet(NODE, message);
      assertThat(Packet.decode(packet.encode())).usingRecursiveComparison().isEqualTo(packet);
    }
    assertThat(Writes.decode(Writes.encode(WRITES))).usingRecursiveComparison().isEqualTo(WRITES);
  }

  @Test
  void aDamagedFrameIsMalformedOrIsAnotherFrame() {
    Random random = new Random(1);
    int refused = 0;
    for (int i = 0; i < 50_000; i++) {
      byte[] whole = new Packet(NODE, MESSAGES.get(i % MESSAGES.size())).encode();
      byte[] frame = Arrays.copyOf(whole, whole.length + (i % 5 == 0 ? random.nextInt(-9, 3) : 0));
      frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      try {
        assertThat(Packet.decode(frame).encode()).isEqualTo(frame);
      } catch (Malformed expected) {
        refused++;
      }
    }
    assertThat(refused).isPositive();
  }

  /** Each takes twenty times its bytes on the heap. */
  @Test
  void aFrameOfCountlessEmptyEntriesIsRefused() {
    List<Entry> entries = Collections.nCopies(100_000, new Entry(Position.START, 0, new byte[0]));
    Fingerprint node = Fingerprint.of(new byte[Fingerprint.BYTES]);
    byte[] frame = new Packet(node, new Message.Entries(Position.START, 0, entries)).encode();
    assertThatThrownBy(() -> Packet.decode(frame)).isInstanceOf(Malformed.class);
  }

  @Test
  void aKeeperCanReadTheSummaryOfAnyLogThatAnotherHasTaken() {
    Entry last = new Entry(new Position(1L << 62, 1L << 62), 1L << 62, new byte[0]);
    List<Endpoint> longest =
        Collections.nCopies(
            Membership.MOST_NAMED, new Endpoint(new Address("h".repeat(255), 65535), NODE));
    Packet summary =
        new Packet(
            NODE,
            new Message.Summary(
                1,
                Status.CURRENT,
                new Promise(1L << 62, new Blob(new byte[4096])),
                last.position(),
                new Membership(longest, longest),
                true));

    assertThat(Packet.decode(summary.encode())).isEqualTo(summary);
    assertThat(summary.encode().length).isLessThan(Packet.MAX_SUMMARY_BYTES);
    List<Entry> beyond = List.of(new Entry(last.position(), last.epoch(), new byte[0]));
    byte[] frame = new Packet(NODE, new Message.Entries(AT, 0, beyond)).encode();
    assertThatThrownBy(() -> Packet.decode(frame)).isInstanceOf(Malformed.class);
  }
}
