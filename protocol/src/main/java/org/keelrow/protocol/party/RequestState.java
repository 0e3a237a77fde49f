package org.keelrow.protocol.party;

import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Records;

/** What a request id was used for and, once that has ended, its reply. */
final class RequestState extends Stored {
  private static final int MAX_DETAIL = 1 << 16;

  final long id;
  final long command;
  final long height;
  Reply.@Nullable Done done;
  Reply.@Nullable Failed failed;

  RequestState(long id, long command, long height) {
    this.id = id;
    this.command = command;
    this.height = height;
  }

  static RequestState decode(long id, byte[] value) {
    In in = new In(value);
    Records.answer(in);
    RequestState request = new RequestState(id, in.i64(), in.count());
    request.done =
        in.maybe(i -> new Reply.Done(Hash.read(i), i.count(), i.maybe(ContractVersion::read)));
    request.failed = in.maybe(i -> new Reply.Failed(Refusal.read(i), i.text(MAX_DETAIL)));
    return request;
  }

  @Override
  byte[] key(int account) {
    return Records.key(account, Records.Kind.REQUEST, id);
  }

  @Override
  byte[] encode() {
    Out out = Records.begin(null).i64(command).count(height).flag(done != null);
    if (done != null) {
      out.put(done.subject()).count(done.number()).maybe(done.version());
    }
    out.flag(failed != null);
    if (failed != null) {
      out.choice(failed.code()).text(failed.detail());
    }
    return out.toBytes();
  }
}
