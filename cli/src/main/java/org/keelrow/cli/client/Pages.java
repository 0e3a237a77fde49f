package org.keelrow.cli.client;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.function.Function;
import org.keelrow.cli.text.Screen;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Joins the pages of any of the API's lists, which all name their paging fields alike. */
public final class Pages {
  private static final int LARGEST_PAGE = 10_000;

  @Option(
      names = "--limit",
      paramLabel = "N",
      order = 70,
      defaultValue = "100",
      description = "The most to list; 0 for all. Default: 100")
  private int limit;

  @Mixin private Screen screen;

  /** Fetches up to the limit, and says so if there may be more. */
  <Q extends Message, P extends Message> P fetch(Q query, Function<Q, P> call) {
    P joined = upTo(limit <= 0 ? Integer.MAX_VALUE : limit, query, call);
    if (!nextToken(joined).isEmpty()) {
      screen.note("These are the first " + limit + ". For all, add --limit 0.");
    }
    return joined;
  }

  @SuppressWarnings("unchecked") // A message's builder builds that message's type.
  static <Q extends Message, P extends Message> P upTo(int most, Q query, Function<Q, P> call) {
    Message.Builder joined = null;
    String token = (String) query.getField(field(query, "page_token"));
    int count = 0;
    do {
      Message.Builder next = query.toBuilder();
      next.setField(field(query, "page_size"), Math.min(most - count, LARGEST_PAGE));
      P page = call.apply((Q) next.setField(field(query, "page_token"), token).build());
      token = nextToken(page);
      joined = joined == null ? page.toBuilder() : joined.mergeFrom(page);
      joined.setField(field(page, "next_page_token"), token);
      count += size(page);
    } while (!token.isEmpty() && count < most);
    return (P) joined.build();
  }

  private static int size(Message page) {
    return page.getDescriptorForType().getFields().stream()
        .filter(FieldDescriptor::isRepeated)
        .mapToInt(page::getRepeatedFieldCount)
        .sum();
  }

  private static String nextToken(Message page) {
    return (String) page.getField(field(page, "next_page_token"));
  }

  private static FieldDescriptor field(Message message, String name) {
    return message.getDescriptorForType().findFieldByName(name);
  }
}
