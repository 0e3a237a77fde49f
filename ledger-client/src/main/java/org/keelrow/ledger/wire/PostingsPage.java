package org.keelrow.ledger.wire;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.codec.Writable;

/**
 * The reply to {@link Request.AskPostings}.
 *
 * @param accounts the encoded postings of the first few accounts, each one's newest first
 * @param rest where the last of those lists goes on, unless it is complete
 */
public record PostingsPage(List<List<Blob>> accounts, @Nullable Cursor rest) implements Writable {
  public static PostingsPage read(In in) {
    List<List<Blob>> accounts =
        in.list(
            Request.AskPostings.MAX_COUNT,
            own -> own.list(Integer.MAX_VALUE, each -> Blob.read(each, Frames.MAX_BYTES)));
    return new PostingsPage(accounts, in.maybe(Cursor::read));
  }

  @Override
  public void write(Out out) {
    accounts.forEach(out.count(accounts.size())::list);
    out.maybe(rest);
  }
}
