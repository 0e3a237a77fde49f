package org.keelrow.keeper.history;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.net.Address;
import org.keelrow.net.FrameHandler;
import org.keelrow.net.Identity;
import org.keelrow.net.Transport;

@Timeout(60)
class SlowSegmentTest {
  private static final int BYTES_PER_MS = 40;

  @Test
  void aFetchGoesOnForAsLongAsBytesCome(@TempDir Path folder) throws Exception {
    byte[] bytes = new byte[300_000];
    new Random(1).nextBytes(bytes);
    SegmentName name = SegmentName.of(1, bytes);
    var theirs = new SegmentFiles(folder.resolve("theirs"));
    var own = new SegmentFiles(folder.resolve("own"));
    theirs.put(1, bytes);
    try (var keeper = new Transport(Identity.generate(), null, 1);
        var reader = new Transport(Identity.generate(), null, 1)) {
      FrameHandler slow =
          (from, frame) -> {
            SegmentCall call = SegmentCall.decode(frame);
            int ms = ((SegmentCall.Read) call.verb()).length() / BYTES_PER_MS;
            var _ =
                keeper.scheduler().schedule(() -> from.send(call.answer(theirs)), ms, MILLISECONDS);
          };
      try (var listener = keeper.listen(Address.loopback(0), _ -> true, slow);
          var holders =
              new RemoteHolders(
                  reader, reader.identity().fingerprint(), List.of(listener.endpoint()))) {
        assertThat(holders.and(own).fetch(name)).isTrue();
      }
    }
    assertThat(own.readChecked(name)).isEqualTo(bytes);
  }
}
