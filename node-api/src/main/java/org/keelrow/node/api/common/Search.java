package org.keelrow.node.api.common;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.crypto.Hash;

/**
 * Finds a page of records in order of address. Addresses are spread evenly, so when a filter
 * matches little, the rest of the book is cut into equal parts that are read side by side.
 */
public record Search<T>(BiConsumer<Hash, Predicate<T>> scan, Function<T, Hash> address) {
  /** How many records are read before deciding. */
  static final int SAMPLE = 4096;

  /** A filter matches little if this many samples would not fill the page. */
  private static final int SAMPLES_WORTH_SHARING = 8;

  private static final int PARTS = 4;

  /** The token is empty at the end of the list. */
  public record Found<T>(List<T> items, String nextToken) {}

  public Found<T> page(String token, int pageSize, Predicate<T> filter) {
    int size = Page.size(pageSize);
    Found<T> sample = read(Page.hashAt(token), null, SAMPLE, size, filter);
    int room = size - sample.items.size();
    if (room == 0 || sample.nextToken.isEmpty()) {
      return sample;
    }
    Hash from = Page.hashAt(sample.nextToken);
    int parts = sample.items.size() * SAMPLES_WORTH_SHARING < size ? PARTS : 1;
    List<Found<T>> found = new ArrayList<>(List.of(new Found<>(sample.items, "")));
    IntStream.range(0, parts)
        .mapToObj(
            part -> {
              Hash end = part + 1 == parts ? null : start(from, part + 1, parts);
              return QueryThreads.start(
                  () -> read(start(from, part, parts), end, Long.MAX_VALUE, room, filter));
            })
        .toList()
        .forEach(part -> found.add(part.join()));
    return join(found, size);
  }

  private static Hash start(Hash from, int part, int parts) {
    long step = Long.divideUnsigned(~from.w0(), parts);
    return part == 0 || step == 0 ? from : new Hash(from.w0() + part * step, 0, 0, 0);
  }

  /** The token is empty if it read all that lies before the end. */
  private Found<T> read(Hash from, @Nullable Hash end, long most, int room, Predicate<T> filter) {
    List<T> items = new ArrayList<>();
    Page page = new Page(room, most);
    Predicate<T> visitor = page.visitor(address::apply, filter, items::add);
    scan.accept(
        from,
        item -> (end == null || address.apply(item).compareTo(end) < 0) && visitor.test(item));
    return new Found<>(items, page.nextToken());
  }

  /** What lies beyond an unfinished part is dropped, since the next page will read it again. */
  private Found<T> join(List<Found<T>> parts, int size) {
    List<T> items = new ArrayList<>();
    for (Found<T> part : parts) {
      items.addAll(part.items);
      if (items.size() > size) {
        return new Found<>(items.subList(0, size), address.apply(items.get(size)).toString());
      } else if (!part.nextToken.isEmpty()) {
        return new Found<>(items, part.nextToken);
      }
    }
    return new Found<>(items, "");
  }
}
