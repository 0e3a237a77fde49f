package org.keelrow.node.api.common;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.crypto.Hash;

class SearchTest {
  private static final NavigableSet<Hash> BOOK =
      new TreeSet<>(
          IntStream.range(0, 10 * Search.SAMPLE)
              .mapToObj(number -> Hash.of(Ints.toByteArray(number)))
              .toList());

  private final Search<Hash> search =
      new Search<>(
          (from, visitor) -> {
            for (Hash address : BOOK.tailSet(from)) {
              if (!visitor.test(address)) {
                return;
              }
            }
          },
          address -> address);

  @ParameterizedTest
  @CsvSource({"1, 10000", "1, 4096", "50, 100", "50, 700", "2000, 1", "9000, 2", "9000, 100"})
  void pagesHoldEveryMatchOnceAndInOrder(int oneIn, int pageSize) {
    Predicate<Hash> filter = address -> Math.floorMod(address.w3(), oneIn) == 0;
    List<Hash> listed = new ArrayList<>();
    String token = "";
    do {
      Search.Found<Hash> page = search.page(token, pageSize, filter);
      assertThat(page.items()).hasSizeLessThanOrEqualTo(pageSize);
      listed.addAll(page.items());
      token = page.nextToken();
    } while (!token.isEmpty());
    assertThat(listed).isNotEmpty().isEqualTo(BOOK.stream().filter(filter).toList());
  }
}
