package org.keelrow.protocol.rules;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.chain.Edition;

/** The kinds of contract that this program has the code for. */
public final class RuleBook {
  private final Map<String, ContractRules> byName = new HashMap<>();
  private final Edition latest;

  /** A book of only the kinds that every ledger knows. */
  public RuleBook(List<? extends ContractRules> original) {
    this(original, List.of());
  }

  /**
   * @param original the kinds that a ledger knows from its first edition on
   * @param added those that it knows only once its edition names them
   */
  public RuleBook(List<? extends ContractRules> original, List<? extends ContractRules> added) {
    original.forEach(this::add);
    added.forEach(this::add);
    latest = new Edition(Edition.LATEST, added.stream().map(ContractRules::name).toList());
  }

  /** The edition with everything that this program can do. */
  public Edition latest() {
    return latest;
  }

  public boolean has(String name) {
    return byName.containsKey(name);
  }

  public ContractRules named(String name) {
    ContractRules rules = byName.get(name);
    if (rules == null) {
      throw Refusal.INVALID.because("no contract rules are named " + name);
    }
    return rules;
  }

  /** The same, but refuses a kind that the ledger would not enforce under this edition. */
  public ContractRules inForce(String name, Edition edition) {
    ContractRules rules = named(name);
    if (edition.number() < rules.firstEdition()
        || (latest.contracts().contains(name) && !edition.contracts().contains(name))) {
      throw Refusal.INVALID.because(
          "the ledger does not enforce " + name + " until its operator upgrades it");
    }
    return rules;
  }

  private void add(ContractRules rules) {
    if (byName.put(rules.name(), rules) != null) {
      throw new IllegalArgumentException("two kinds of contract are named " + rules.name());
    }
  }
}
