package org.keelrow.cli.network;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import org.keelrow.cli.text.Failure;
import org.keelrow.keeper.admission.OfferSettings;
import picocli.CommandLine.Option;

/** Whom a keeper admits by itself. */
final class OfferOptions {
  @Option(
      names = "--operator",
      paramLabel = "NAME",
      description = "Who runs it: the same for all of your keepers. Default: its host")
  private @Nullable String operator;

  @Option(
      names = "--places",
      paramLabel = "N",
      description = "How many members' nodes it admits by itself. At first: 100")
  private @Nullable Integer places;

  @Option(
      names = "--quota-mb",
      paramLabel = "MB",
      description = "What each node that it admits from now on may store. At first: 600")
  private @Nullable Integer quotaMb;

  @Option(
      names = "--founders",
      negatable = true,
      description = "Admit the nodes of the network's founders with no place and no quota")
  private @Nullable Boolean founders;

  OfferSettings appliedTo(OfferSettings old) {
    try {
      return new OfferSettings(
          operator == null ? old.operator() : operator,
          requireNonNullElse(places, old.places()),
          requireNonNullElse(quotaMb, old.quotaMb()),
          requireNonNullElse(founders, old.founders()),
          old.refuses());
    } catch (IllegalArgumentException e) {
      throw Failure.usage(String.valueOf(e.getMessage()));
    }
  }
}
