package org.keelrow.node.api.commands;

import static java.util.stream.Collectors.joining;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.rules.Refused;

/**
 * Whom a request waits for.
 *
 * @param words they follow "waiting for"
 */
record Delay(Kind kind, String words) {
  static final Delay OWN_TURN = new Delay(Kind.QUEUE, "its turn at this node");

  private static final Delay KEEPERS = new Delay(Kind.KEEPERS, "the node's keepers to save");
  private static final Delay LEDGER = new Delay(Kind.LEDGER, "the ledger");
  private static final Delay RELEASE =
      new Delay(Kind.LEDGER, "the release of its pot, after any offer of a thaw has run out");

  /** A save or a ping that has taken this long is blamed. */
  private static final Duration LATE = Duration.ofMillis(450);

  enum Kind {
    /** Everyone that it needs answers, so it is behind other work. */
    QUEUE,
    KEEPERS,
    LEDGER,
    PEER,
    APPROVAL
  }

  /**
   * Reads the party's saved records, and pings those that the command needs. So it takes a second
   * call to find one of those silent.
   */
  static Delay of(Host host, int account, String requestId, Command command) {
    if (host.vitals().unsavedFor().compareTo(LATE) >= 0) {
      return KEEPERS;
    }
    if (!host.health().fresh()) {
      return LEDGER;
    }
    try {
      Views saved = new Views(account, host.network(), host.store());
      return new Finder(host, account, saved).find(requestId, command);
    } catch (Refused notServing) {
      return OWN_TURN;
    }
  }

  private record Finder(Host host, int account, Views saved) {
    Delay find(String requestId, Command command) {
      return switch (command) {
        case Command.Open open -> ofContract(open.terms(account, requestId).address(), true);
        case Command.Reroute reroute -> ofContract(reroute.contract(), true);
        case Command.Freeze _,
            Command.HandOff _,
            Command.OpenChannel _,
            Command.Deposit _,
            Command.CloseChannel _,
            Command.Transfer _,
            Command.Sponsor _,
            Command.Publish _,
            Command.PostFixings _,
            Command.PostCurve _ ->
            LEDGER;
        case Command.OnContract on -> ofContract(on.contract(), false);
        case Command.Withdraw withdraw
            when host.directory().channel(withdraw.channel()) instanceof Status.Channel channel ->
            silentOr(LEDGER, List.of(channel.peerOf(account)));
        default -> OWN_TURN;
      };
    }

    private Delay ofContract(Hash address, boolean needsHubs) {
      ContractView contract = saved.contract(address);
      if (contract == null) {
        return OWN_TURN;
      }
      if (contract.phase() == ContractView.Phase.DISPUTED) {
        return new Delay(Kind.LEDGER, "the end of a dispute");
      }
      Set<Integer> needed = new LinkedHashSet<>();
      if (needsHubs
          && !contract.leases().isEmpty()
          && saved.lease(contract.leases().getLast()) instanceof LeaseView lease
          && lease.stage() == LeaseView.Stage.INSTALLING) {
        needed.addAll(lease.terms().parties());
      }
      needed.add(contract.terms().account(contract.side().other()));
      needed.remove(account);
      List<Integer> others = List.copyOf(needed);
      boolean awaitsApproval =
          contract.asks().stream()
              .anyMatch(
                  ask -> ask.step().by() == contract.side() && ask.stage() == Ask.Stage.WAITING);
      if (awaitsApproval) {
        return silentOr(new Delay(Kind.APPROVAL, Reply.Pending.APPROVAL.waitingFor()), others);
      }
      return silentOr(
          contract.phase() == ContractView.Phase.FROZEN
              ? RELEASE
              : new Delay(Kind.QUEUE, "its turn at this node or at " + names(others)),
          others);
    }

    private Delay silentOr(Delay otherwise, List<Integer> others) {
      others.forEach(other -> host.vitals().ping(account, other));
      List<Integer> silent =
          others.stream()
              .filter(other -> host.vitals().silenceOf(other).compareTo(LATE) >= 0)
              .toList();
      return silent.isEmpty() ? otherwise : new Delay(Kind.PEER, names(silent) + " to answer");
    }

    private String names(List<Integer> accounts) {
      return accounts.stream().map(new Names(host.directory())::nameOf).collect(joining(", "));
    }
  }
}
