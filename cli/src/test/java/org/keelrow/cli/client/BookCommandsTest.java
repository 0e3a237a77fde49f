package org.keelrow.cli.client;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.keelrow.api.v1.Book;

class BookCommandsTest {
  @Test
  void aDoubtCountsThoughANodeOfTheLastReleaseGivesNoWordsForIt() {
    for (Book.Builder book :
        List.of(
            Book.newBuilder().setResultUnknown(true),
            Book.newBuilder().setContractsInDoubt(1),
            Book.newBuilder().setPortfoliosLeftOut(1))) {
      assertThatThrownBy(() -> BookCommands.requireNoDoubt(book.build()))
          .hasMessageContaining("may be wrong");
    }
    assertThatCode(() -> BookCommands.requireNoDoubt(Book.getDefaultInstance()))
        .doesNotThrowAnyException();
  }
}
