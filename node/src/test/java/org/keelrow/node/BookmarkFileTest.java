package org.keelrow.node;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.protocol.crypto.Hash;

class BookmarkFileTest {
  private static final Hash DIGEST = Hash.of(new byte[] {1});
  private static final Bookmark SEEN = new Bookmark(7, DIGEST, false);

  @TempDir Path data;

  @Test
  void theLastBookmarkOutlivesARestartThoughItIsShorterThanTheOneBefore() {
    var file = new BookmarkFile(data);
    assertThat(file.latest()).isNull();
    file.keep(new Bookmark(1L << 40, DIGEST, false));
    file.keep(SEEN);

    assertThat(file.latest()).isEqualTo(SEEN);
    assertThat(new BookmarkFile(data).latest()).isEqualTo(SEEN);
  }

  @Test
  void aDenialIsReportedAcrossRestartsUntilItIsLifted() {
    bookmarks().keep(new Bookmark(7, DIGEST, true));

    var restarted = bookmarks();
    assertThat(requireNonNull(restarted.problem()).cause()).isEqualTo("ledger_differs");
    restarted.keep(SEEN);
    assertThat(restarted.problem()).isNull();
    assertThat(bookmarks().problem()).isNull();
  }

  private Bookmarks bookmarks() {
    return new Bookmarks(data, _ -> {});
  }

  @Test
  void aFileThatIsCutShortOrDamagedAnywhereGivesNoBookmark() throws IOException {
    new BookmarkFile(data).keep(SEEN);
    Path path = data.resolve("ledger-seen");
    byte[] whole = Files.readAllBytes(path);

    for (int at = 0; at < whole.length; at++) {
      Files.write(path, Arrays.copyOf(whole, at));
      assertThat(new BookmarkFile(data).latest()).as("cut at byte %d", at).isNull();
      byte[] damaged = whole.clone();
      damaged[at] ^= 1;
      Files.write(path, damaged);
      assertThat(new BookmarkFile(data).latest()).as("damaged at byte %d", at).isNull();
    }
  }
}
