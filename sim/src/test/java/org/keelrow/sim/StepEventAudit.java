package org.keelrow.sim;

import static org.keelrow.protocol.command.Event.Kind.CONTRACT_ENDED;
import static org.keelrow.protocol.command.Event.Kind.CONTRACT_FAILED;
import static org.keelrow.protocol.command.Event.Kind.CONTRACT_MOVED;
import static org.keelrow.protocol.command.Event.Kind.CONTRACT_OPENED;
import static org.keelrow.protocol.command.Event.Kind.CONTRACT_SETTLED;
import static org.keelrow.protocol.command.Event.Kind.CONTRACT_UPDATED;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.party.core.Margins;
import org.keelrow.rules.BalanceRules;

/** An honest end tells of each of a contract's steps once, and in the order of its life. */
final class StepEventAudit {
  private static final Map<Event.Kind, Integer> STAGES =
      Map.of(
          CONTRACT_OPENED, 0,
          CONTRACT_UPDATED, 1,
          CONTRACT_MOVED, 1,
          CONTRACT_SETTLED, 2,
          CONTRACT_ENDED, 3,
          CONTRACT_FAILED, 3);

  private StepEventAudit() {}

  static void check(World world, Clients clients, ContractTerms terms) {
    Hash contract = terms.address();
    boolean opened = false;
    int updates = 0;
    for (Clients.Request request : clients.requests) {
      if (request.isDone() && request.command instanceof Command.Open) {
        opened |= request.contract().equals(contract);
      } else if (request.isDone() && request.command instanceof Command.Update update) {
        updates += update.contract().equals(contract) ? 1 : 0;
      }
    }
    List<Integer> honest =
        List.of(terms.first(), terms.second()).stream().filter(world.plan::isHonest).toList();
    for (int end : honest) {
      Host host = world.host(end);
      List<Event.Kind> told = told(host, contract);
      Check.BOOKS_AGREE.that(isInOrder(told), "%s tells %s of contract %s", host, told, contract);
      // Only honest ends' clients are all known, and only a balance has no marks.
      Check.BOOKS_AGREE.that(
          honest.size() < 2
              || (told.contains(CONTRACT_OPENED) == opened
                  && (!terms.rules().equals(BalanceRules.NAME)
                      || Collections.frequency(told, CONTRACT_UPDATED) == updates)),
          "%s tells %s of contract %s, whose open is done: %s, with %d payments",
          host,
          told,
          contract,
          opened,
          updates);
    }
    if (honest.size() == 2
        && world.genesis.edition().datesSteps()
        && !terms.rules().equals(BalanceRules.NAME)) {
      checkDates(world, world.host(terms.first()), world.host(terms.second()), contract);
    }
  }

  /**
   * Both ends' books have each step in one block, however long either was off. They can differ only
   * if the contract made other progress while the proposal was on its way.
   */
  private static void checkDates(World world, Host first, Host second, Hash contract) {
    Map<String, Long> others = dates(second, contract);
    dates(first, contract)
        .forEach(
            (step, date) ->
                Check.BOOKS_AGREE.that(
                    Math.abs(date - others.getOrDefault(step, date))
                        <= new Margins(world.plan.params()).optionWait(),
                    "%s has %s of contract %s in block %d, and %s in block %s",
                    first,
                    step,
                    contract,
                    date,
                    second,
                    others.getOrDefault(step, date)));
  }

  private static Map<String, Long> dates(Host host, Hash contract) {
    Map<String, Long> dates = new TreeMap<>();
    List<Event> events = host.events().stream().filter(e -> e.subject().equals(contract)).toList();
    boolean agreed =
        events.stream()
            .anyMatch(
                e -> e.kind() == CONTRACT_SETTLED && e.text().equals(ContractView.BY_AGREEMENT));
    for (Event event : events) {
      if (event.former() instanceof Former.Contract ended) {
        if (agreed) {
          dates.put("the settlement", ended.closedAt());
        }
      } else if (event.kind() == CONTRACT_OPENED
          || event.kind() == CONTRACT_UPDATED
          || event.kind() == Event.Kind.TRADED) {
        dates.put(event.kind() + " " + event.amount(), event.signedAt());
      }
    }
    // Block 0 stands for no date, and only a simulated party signs in it.
    dates.values().removeIf(date -> date == 0);
    return dates;
  }

  static List<Event.Kind> told(Host host, Hash contract) {
    List<Event> events = new ArrayList<>();
    host.views().events(0, events::add);
    return events.stream()
        .filter(event -> event.subject().equals(contract))
        .map(Event::kind)
        .filter(STAGES::containsKey)
        .toList();
  }

  private static boolean isInOrder(List<Event.Kind> told) {
    return told.equals(told.stream().sorted(Comparator.comparing(STAGES::get)).toList())
        && told.stream()
            .filter(kind -> kind != CONTRACT_UPDATED && kind != CONTRACT_MOVED)
            .allMatch(kind -> Collections.frequency(told, kind) == 1)
        && (told.contains(CONTRACT_OPENED)
            ? !told.contains(CONTRACT_FAILED)
            : told.stream().allMatch(CONTRACT_FAILED::equals));
  }
}
