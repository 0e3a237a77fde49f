package org.keelrow.cli.reference;

import com.sun.source.tree.LiteralTree;
import com.sun.source.tree.MethodInvocationTree;
import com.sun.source.util.TreePathScanner;
import com.sun.source.util.Trees;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;

/** The reference for metrics, from each call that gives a scrape a name and its help. */
public final class MetricsPage extends TreePathScanner<Void, Trees> {
  private static final Map<String, String> TYPES =
      Map.of("gauge", "gauge", "sum", "gauge", "counter", "counter", "histogram", "histogram");

  private final Map<String, String[]> rows = new TreeMap<>();

  private MetricsPage() {}

  public static String text() throws IOException {
    var page =
        new Page(
            """
            # Metrics

            These are the figures at `/metrics`. [The operator's guide](../operator.md#monitoring) says how to collect them. A node sums its
            parties' figures over those that the token covers. Parties repeat their submissions to the ledger, so some refusals of those are normal.
            """);
    add(page, "Every process", "net");
    add(page, "A node", "node", "node-api");
    add(page, "A keeper", "keeper");
    add(page, "A replica", "ledger");
    return page.text();
  }

  private static void add(Page page, String heading, String... modules) throws IOException {
    var found = new MetricsPage();
    for (String module : modules) {
      Sources.scan(Sources.of(module), found);
    }
    page.paragraph("## " + heading);
    page.table("name", "type", "meaning");
    found.rows.values().forEach(page::row);
  }

  @Override
  public Void visitMethodInvocation(MethodInvocationTree call, Trees trees) {
    String type = TYPES.get(call.getMethodSelect().toString().replaceFirst("(?s).*\\.", ""));
    var arguments = call.getArguments();
    if (type != null
        && arguments.size() > 2
        && arguments.get(0) instanceof LiteralTree dotted
        && arguments.get(1) instanceof LiteralTree help) {
      String name =
          ("keelrow." + dotted.getValue()).replace('.', '_')
              + (type.equals("counter") ? "_total" : "");
      rows.put(name, new String[] {Page.code(name), type, help.getValue().toString()});
    }
    return super.visitMethodInvocation(call, trees);
  }
}
