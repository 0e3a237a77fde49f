package org.keelrow.protocol.party.core;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;

class RequestStateTest {
  @Test
  void aFirstTryThatWasSavedAsARefusalStillGivesItsHeight() {
    RequestState read = refusedWith("4711");
    assertThat(read.isFor(new Command.FirstTry(9000))).isTrue();
    assertThat(read.done()).isEqualTo(Reply.Done.with(4711));
    assertThat(read.failed()).isNull();
  }

  @Test
  void aMarkThatWasTooOldStaysRefused() {
    RequestState read = refusedWith("too old to tell whether this mark was applied");
    assertThat(read.done()).isNull();
    assertThat(read.failed()).isNotNull();
  }

  @Test
  void aCommandWhoseDigestOnlyBeginsAlikeIsAnother() {
    var cent = new Command.Transfer(1, 1);
    var fortune = new Command.Transfer(1, 1_000_000);
    byte[] saved = new RequestState(1, cent, 5).encode();
    assertThat(RequestState.decode(1, saved).isFor(cent)).isTrue();

    byte[] twin = Records.begin(null).i64(Requests.digestOf(fortune)).toBytes();
    System.arraycopy(twin, 0, saved, 0, twin.length);
    assertThat(RequestState.decode(1, saved).isFor(fortune)).isFalse();
  }

  private static RequestState refusedWith(String words) {
    long command =
        Requests.digestOf(new Command.Refuse(new Reply.Failed(Refusal.TOO_OLD, words), Blob.EMPTY));
    Out out = Records.begin(null).i64(command).count(4712).u8(0).flag(true);
    return RequestState.decode(1, out.choice(Refusal.TOO_OLD).text(words).toBytes());
  }
}
