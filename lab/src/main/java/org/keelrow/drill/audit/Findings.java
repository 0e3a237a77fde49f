package org.keelrow.drill.audit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.keelrow.drill.market.Roster;

/** The violations so far. Any thread may add to them. */
final class Findings {
  private static final int SHOWN_OF_A_KIND = 8;

  private final Map<Finding.Kind, Map<Object, Finding>> byKind = new EnumMap<>(Finding.Kind.class);
  private final List<String> examples = new ArrayList<>();
  private final Consumer<String> log;

  Findings(Consumer<String> log) {
    this.log = log;
  }

  synchronized void add(Finding finding) {
    Map<Object, Finding> same = byKind.computeIfAbsent(finding.kind(), _ -> new HashMap<>());
    if (same.putIfAbsent(finding.subject(), finding) == null && same.size() <= SHOWN_OF_A_KIND) {
      examples.add(finding.kind() + " " + finding.text());
      log.accept("violation: " + examples.getLast());
    }
  }

  synchronized Set<Object> subjects(Finding.Kind kind) {
    return Set.copyOf(byKind.getOrDefault(kind, Map.of()).keySet());
  }

  synchronized void report(ObjectNode audit, Roster roster, Misconduct misconduct) {
    List<Finding> all = byKind.values().stream().flatMap(same -> same.values().stream()).toList();
    Map<Boolean, Long> lossByHub =
        all.stream()
            .filter(
                found ->
                    found.party() >= 0 && found.cents() > 0 && !misconduct.isCheat(found.party()))
            .collect(
                Collectors.partitioningBy(
                    found -> roster.isHub(found.party()), Collectors.summingLong(Finding::cents)));
    audit.put("violations", all.size());
    audit
        .put("honest_hub_loss", lossByHub.get(true))
        .put("honest_trader_loss", lossByHub.get(false));
    audit.put("confirmed_lost", subjects(Finding.Kind.CONFIRMED_LOST).size());
    audit.put(
        "money_drift",
        all.stream()
            .filter(found -> found.kind() == Finding.Kind.DRIFT)
            .mapToLong(Finding::cents)
            .max()
            .orElse(0));
    audit.put("contracts_killed", subjects(Finding.Kind.KILLED).size());
    examples.forEach(example -> audit.withArrayProperty("examples").add(example));
  }
}
