package org.keelrow.cli.reference;

import static java.util.Objects.requireNonNull;

import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;

/** The reference for the command line, from its help. */
public final class CommandsPage {
  private final Page page =
      new Page(
          """
          # Commands

          This page has the help of every command, which `--help` also prints. [The desk's guide](../desk.md#giving-commands) says how to write
          amounts and names, and what the [exit codes](../desk.md#exit-codes-and-pending) mean.
          """);
  private final List<Row> common;

  private record Row(String argument, String meaning) {}

  private CommandsPage(CommandLine root) {
    common = rows(requireNonNull(root.getSubcommands().get("positions")).getCommandSpec());
  }

  public static String of(CommandLine root) {
    return new CommandsPage(root).write(root);
  }

  private String write(CommandLine root) {
    page.table("command", "what it does");
    for (CommandLine command : root.getSubcommands().values()) {
      String name = command.getCommandName();
      page.row("[%s](#keelrow-%s)".formatted(name, name), summary(command.getCommandSpec()));
    }
    page.paragraph("## Common options");
    page.paragraph("The commands that talk to a node take these.");
    addTable(common);
    root.getSubcommands().values().forEach(this::add);
    return page.text();
  }

  private void add(CommandLine command) {
    CommandSpec spec = command.getCommandSpec();
    page.paragraph("## " + spec.qualifiedName());
    page.paragraph(words(spec.usageMessage().header()));
    page.paragraph(words(spec.usageMessage().description()));
    List<Row> rows = rows(spec);
    if (rows.containsAll(common)) {
      page.paragraph("It takes the [common options](#common-options).");
      rows = rows.stream().filter(row -> !common.contains(row)).toList();
    }
    addTable(rows);
    page.paragraph(words(spec.usageMessage().footer()));
    command.getSubcommands().values().forEach(this::add);
  }

  private void addTable(List<Row> rows) {
    if (!rows.isEmpty()) {
      page.table("argument", "meaning");
      rows.forEach(row -> page.row(row.argument, row.meaning));
    }
  }

  private static List<Row> rows(CommandSpec spec) {
    return spec.args().stream()
        .filter(arg -> !arg.hidden() && !(arg instanceof OptionSpec it && it.usageHelp()))
        .map(arg -> new Row(usage(arg), words(arg.description())))
        .toList();
  }

  private static String usage(ArgSpec arg) {
    String value = arg.arity().max() == 0 ? "" : arg.paramLabel();
    String name = arg instanceof OptionSpec option ? option.longestName() : "";
    String more = arg.isMultiValue() ? "…" : "";
    boolean required = arg.required() && arg.group() == null; // A group itself may be optional.
    return Page.code((name + " " + value).strip() + more) + (required ? " (required)" : "");
  }

  private static String summary(CommandSpec spec) {
    String[] header = spec.usageMessage().header();
    return words(header.length > 0 ? header[0] : spec.usageMessage().description()[0]);
  }

  private static String words(String... lines) {
    return String.join("\n", lines).replace("%n", "\n").replace("%%", "%");
  }
}
