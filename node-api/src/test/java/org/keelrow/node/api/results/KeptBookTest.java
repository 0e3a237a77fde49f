package org.keelrow.node.api.results;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.node.api.MadeUpHistory.DAYS;
import static org.keelrow.node.api.MadeUpHistory.dateOf;
import static org.keelrow.node.api.ScriptedHost.ALICE;

import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.api.v1.Book;
import org.keelrow.api.v1.BookQuery;
import org.keelrow.api.v1.BookQuery.Grouping;
import org.keelrow.node.api.MadeUpHistory;
import org.keelrow.node.api.ScriptedHost;
import org.keelrow.node.api.common.Names;

/** What a desk's book keeps between reports, and what it merges, changes no figure. */
class KeptBookTest {
  private static final ReportRoom ROOM = new ReportRoom(1L << 30);

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aBookThatIsAskedAsTheDaysPassAgreesWithANewOneThatKeepsEveryDay(int seed) {
    ScriptedHost host = new ScriptedHost(folder);
    Names names = new Names(host.directory());
    MadeUpHistory history = new MadeUpHistory(host, seed, 500);
    DeskBook kept = new DeskBook(host, ALICE, names, ROOM);
    Random random = new Random(seed);
    for (int third = 3; third < 3 * (DAYS + 1); third += random.nextInt(1, 8)) {
      int today = third / 3;
      history.runTo(today, third % 3 + 1);
      int from = today - random.nextInt(Math.min(today, random.nextInt(4) == 0 ? DAYS : 45));
      BookQuery.Builder query =
          BookQuery.newBuilder()
              .setFrom(dateOf(from))
              .setTo(dateOf(random.nextInt(from, today + 1)))
              .addAllBy(List.of(Grouping.INDEX, Grouping.MONTH, Grouping.COUNTERPARTY));

      Book answer = kept.report(query.build(), _ -> {});
      Book whole =
          new DeskBook(host, ALICE, names, ROOM).report(query.setWithDays(true).build(), _ -> {});

      assertThat(withoutNearest(answer))
          .isEqualTo(withoutNearest(whole).toBuilder().clearDays().build());
      assertThat(whole.getDaysList().getLast().getSoFar()).isEqualTo(answer.getTotal().getResult());
    }
  }

  /** Of contracts that are equally near their caps, a row names the one that was read first. */
  private static Book withoutNearest(Book book) {
    Book.Builder rest = book.toBuilder();
    rest.getRowsBuilderList().forEach(row -> row.clearNearestCap().clearNearestCapReference());
    rest.getTotalBuilder().clearNearestCap().clearNearestCapReference();
    return rest.build();
  }
}
