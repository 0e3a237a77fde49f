package org.keelrow.protocol.rules;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The kinds of contract that a network knows. */
public final class RuleBook {
  private final Map<String, ContractRules> byName = new HashMap<>();

  public RuleBook(List<? extends ContractRules> all) {
    all.forEach(rules -> byName.put(rules.name(), rules));
  }

  public ContractRules named(String name) {
    ContractRules rules = byName.get(name);
    if (rules == null) {
      throw Refusal.INVALID.because("no contract rules are named " + name);
    }
    return rules;
  }
}
