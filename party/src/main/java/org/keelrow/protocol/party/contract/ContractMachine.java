package org.keelrow.protocol.party.contract;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Ask;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Stall;
import org.keelrow.protocol.command.TokenLimit;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.core.Machine;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.party.seam.ContractFacts;
import org.keelrow.protocol.party.seam.ContractPort;
import org.keelrow.protocol.party.seam.LeaseToContract;
import org.keelrow.protocol.rules.ContractRules;
import org.keelrow.protocol.rules.MarginRules;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Write;

/**
 * A party's contracts. Every command, message, status and event for one comes in here, and only
 * adds to its facts. {@link Contracts#advance} then does what those allow.
 */
public final class ContractMachine extends Machine<ContractState> {
  private final ContractContext c;
  private final SequencedSet<Hash> overdue = new LinkedHashSet<>();

  /** Statuses that their contracts have not taken in yet. */
  private final Map<Hash, Status.Contract> unseen = new LinkedHashMap<>();

  public ContractMachine(MachineContext shared, Setup setup, ContractPort port) {
    this(new ContractContext(shared, setup, port));
  }

  private ContractMachine(ContractContext c) {
    super(c, c.contracts, c.agenda);
    this.c = c;
  }

  /** Counts a stored contract at a start, and puts it on the agenda. */
  public void restore(Hash address, byte[] value) {
    ContractState contract = ContractRecord.decode(c.store, c.account, address, value);
    c.breaches.check(address, contract);
    c.totals.add(contract, 1);

    c.agenda.add(contract.firstVisit(), address);
    if (!ContractIndex.rests(contract)) {
      c.agenda.add(0, address);
    }
  }

  /** Keeps a status for later, but no later than the next use of its contract. */
  public void onStatus(Status.Contract status) {
    unseen.put(status.address(), status);
  }

  @Override
  public int statusesWaiting() {
    return unseen.size();
  }

  @Override
  public void takeStatuses(int most) {
    for (int i = 0; i < most && !unseen.isEmpty(); i++) {
      takeStatus(unseen.keySet().iterator().next());
    }
  }

  /**
   * A version may come to name any of its leases, so those catch up too. The one that is named
   * already can wait its turn: nothing is signed on the strength of its status, and in an exit that
   * keeps its work out of an update's way.
   */
  @Override
  public void catchUp(Hash address) {
    ContractState contract = c.port.hasLeaseStatusesWaiting() ? c.contracts.get(address) : null;
    if (contract != null) {
      for (Hash lease : contract.funding.leases()) {
        if (!lease.equals(contract.versions.held().lease())) {
          c.port.catchUpLease(lease);
        }
      }
    }
    takeStatus(address);
  }

  /** Takes in the contract's own status, if one waits. */
  public void takeStatus(Hash address) {
    Status.Contract status = unseen.isEmpty() ? null : unseen.remove(address);
    if (status != null) {
      ContractClaims.onStatus(c, status);
    }
  }

  /** Gives the reply, or null if that is still to come. */
  public @Nullable Reply onOpen(
      long id, String requestId, Command.Open open, @Nullable TokenLimit limit) {
    ContractState fresh = ContractCommands.draft(c, requestId, open);
    catchUp(fresh.address);
    return ContractCommands.open(c, id, open, fresh, new TokenDeals(c, id, limit));
  }

  /** Likewise. */
  public @Nullable Reply onCommand(
      long id, Command.OnContract command, @Nullable TokenLimit limit) {
    catchUp(command.contract());
    ContractState contract = c.contracts.get(command.contract());
    SetAside.refuse(c, contract, command);
    guardMark(command.contract(), id, command);
    TokenDeals deals = new TokenDeals(c, id, limit);
    return switch (command) {
      case Command.Update update -> ContractCommands.update(c, id, update, deals);
      case Command.Settle settle -> ContractCommands.settle(c, id, settle, deals);
      case Command.Reroute reroute -> ContractCommands.reroute(c, id, reroute, deals);
      case Command.Freeze freeze -> ContractCommands.freeze(c, id, freeze);
      case Command.Decide decide ->
          c.requests.atOnce(id, decide, () -> ContractCommands.decide(c, decide, deals));
      case Command.WithdrawAsk ask ->
          c.requests.atOnce(id, ask, () -> ContractCommands.withdrawAsk(c, ask));
      case Command.SetLimit set ->
          c.requests.atOnce(id, set, () -> ContractCommands.setLimit(c, set, deals));
      case Command.AcceptRate accept ->
          c.requests.atOnce(id, accept, () -> ContractCommands.acceptRate(c, accept, deals));
    };
  }

  /** Whether this end's step is under way, or among the contract's last. */
  public boolean hasStep(Hash address, long id) {
    ContractState contract = c.contracts.get(address);
    if (contract == null) {
      return false;
    }
    StepId step = new StepId(contract.side, id);
    return contract.recent.get(step) != null
        || contract.asks.get(step) != null
        || contract.inFlight.queue.containsKey(step);
  }

  /** As {@link Command.WithdrawAsk}, but with no record of its own. */
  public void withdraw(Hash address, long ask, String reason) {
    catchUp(address);
    ContractCommands.withdrawAsk(c, new Command.WithdrawAsk(address, ask, reason));
  }

  /** The contract, if the command is a mark that has been taken. Otherwise zero. */
  public Hash markedBy(Command command) {
    return command instanceof Command.Update update
            && c.rulesOf(ContractCommands.find(c, update.contract())).manner(update.operation())
                == ContractRules.Manner.MARK
        ? update.contract()
        : Hash.ZERO;
  }

  /** Sees that a command which reuses the id of one of the contract's marks is refused. */
  public void guardMark(Hash address, long id, Command.Once command) {
    ContractState contract = c.contracts.get(address);
    if (contract != null) {
      ContractRepeats.guardMark(c, contract, id, command);
    }
  }

  public void onMessage(int from, ContractMessage message) {
    if (message instanceof ContractMessage.Request && !c.store.archive().hasAllRecords()) {
      return; // That ask or contract may have ended. Its sender repeats it.
    }
    Hash address = message.contract();
    catchUp(address);
    ContractState contract = c.contracts.get(address);
    if (contract != null && c.lacksRules(contract)) {
      return;
    }
    if (message instanceof ContractMessage.Request request) {
      Ask known = contract == null ? null : contract.asks.get(StepId.of(request.ask().step()));
      if (contract != null
          && contract.peer() == from
          && known != null
          && known.stage() == Ask.Stage.GRANTED) {
        Unanswered.showItSaves(c, contract);
      }
      ContractAsks.onRequest(c, from, request);
      return;
    }
    if (contract == null || contract.peer() != from) {
      return;
    }
    if (Unanswered.isASignOfLife(message)) {
      contract.inFlight.heardIn = c.batches.current();
    }
    switch (message) {
      case ContractMessage.Ping m -> Unanswered.onPing(c, contract, m);
      case ContractMessage.Propose m -> ContractVersions.onProposal(c, contract, m);
      case ContractMessage.Accept m -> ContractVersions.onAccept(c, contract, m);
      case ContractMessage.Draft m -> JointVersions.onDraft(c, contract, m);
      case ContractMessage.Countersign m -> ContractVersions.onCountersign(c, contract, m);
      case ContractMessage.Reminder m -> JointVersions.onReminder(c, contract, m.version());
      case ContractMessage.Refuse m -> ContractVersions.onRefuse(c, contract, m);
      case ContractMessage.Grant m -> ContractAsks.onGrant(c, contract, m.id());
      case ContractMessage.Deny m -> ContractAsks.onDeny(c, contract, m);
      case ContractMessage.Thawing m -> ContractThaws.onOffer(c, contract, m);
      case ContractMessage.Request _ -> throw new AssertionError();
    }
  }

  public void on(LeaseToContract event) {
    catchUp(event.contract());
    ContractState contract = c.contracts.get(event.contract());
    if (contract == null && event instanceof LeaseToContract.Offered) {
      throw Refusal.NOT_FOUND.because("no such contract");
    }
    if (c.lacksRules(requireNonNull(contract)) && !SetAside.heeds(event)) {
      return;
    }
    switch (event) {
      case LeaseToContract.Offered e -> ContractMoves.onOffered(c, contract, e.terms());
      case LeaseToContract.Begun e -> ContractMoves.onBegun(contract, e.lease());
      case LeaseToContract.Progressed _ -> contract.markReady();
      case LeaseToContract.RenewalDeclined e -> {
        if (!e.again() || c.height() >= contract.resize.notBefore()) {
          ContractMoves.leave(c, contract, e.lease(), e.hub());
        }
      }
      case LeaseToContract.RenewalAffordable _ -> HubPrices.onAffordable(c, contract);
      case LeaseToContract.RenewalTooDear e ->
          HubPrices.onTooDear(c, contract, e.lease(), e.askedPpm());
      case LeaseToContract.HandedOff e -> HubPrices.onHandedOff(c, contract, e.lease());
      case LeaseToContract.ReleaseOverdue e ->
          ContractClaims.claim(c, contract, "the other end would not release lease " + e.lease());
      case LeaseToContract.Paid e -> Contracts.onPaid(c, contract, e);
    }
  }

  /** Puts the contracts whose rounds have not ended on the agenda. */
  public void scheduleHeld() {
    c.contracts.forEachHolding(held -> held.scheduleHeld(c.agenda, held.address, c.height()));
  }

  /** A contract with a proposal out stays in memory, so a mark needs no agenda entry. */
  public void atBlock() {
    for (ContractState contract : c.contracts.inMemory()) {
      if (contract.versions.isOverdue(c.height())
          || JointVersions.isReminderDue(contract, c.height())
          || (c.height() >= contract.inFlight.nextPing.orElse(Long.MAX_VALUE)
              && !contract.inFlight.queue.isEmpty())) {
        overdue.add(contract.address);
      }
    }
  }

  public boolean hasOverdue() {
    return !overdue.isEmpty();
  }

  /** Has this flush advance so many of those that {@link #atBlock} found. */
  public void readyOverdue(int most) {
    for (int i = 0; i < most && !overdue.isEmpty(); i++) {
      ContractState contract = c.contracts.peek(overdue.removeFirst());
      if (contract != null) {
        contract.markReady();
      }
    }
  }

  /** Nothing waits for the saves of a mark that this end has accepted. */
  @Override
  public void onSaved(long batch) {
    c.contracts.wakeSaved(batch);
  }

  public void flush(long batch, List<Write> writes) {
    c.contracts.flush(c.account, batch, writes, this::beforeWrite);
  }

  public @Nullable ContractFacts facts(Hash address) {
    ContractState contract = c.contracts.get(address);
    return contract == null ? null : new ContractReading(c, contract, !unseen.containsKey(address));
  }

  /** The lease that the contract stands on, if there is such a contract. */
  public @Nullable Hash standingLease(Hash address) {
    ContractState contract = c.contracts.get(address);
    return contract == null ? null : contract.standing().lease();
  }

  /** Whether the contract is with that party, and has money in a lease. */
  public boolean isFundedWith(Hash address, int party) {
    ContractState contract = c.contracts.get(address);
    return contract != null && contract.peer() == party && !contract.funding.leases().isEmpty();
  }

  /** The other end, or -1 if there is no such contract. It loads none, since its use may wait. */
  public int peerOf(Hash address) {
    if (c.contracts.peek(address) instanceof ContractState contract) {
      return contract.isDeleted() ? -1 : contract.peer();
    }
    ContractTerms terms = ContractRecord.terms(c.store, c.account, address);
    return terms == null
        ? -1
        : terms.account(terms.first() == c.account ? Side.SECOND : Side.FIRST);
  }

  public Map<Integer, Stall> stalls() {
    return c.pathFailures.stalls();
  }

  /** Whether it is a portfolio with a margin call that has not been met. */
  public boolean isCalled(Hash address) {
    return c.contracts.get(address) instanceof ContractState contract
        && contract.isLive()
        && Portfolios.rulesOf(c, contract) instanceof MarginRules rules
        && rules
                .margin(
                    contract.terms.params(),
                    contract.versions.held().state(),
                    c.directory.fixings(),
                    c.height())
                .call()
            != null;
  }

  public int live() {
    return c.totals.live();
  }

  public int invitations() {
    return c.totals.invitations.taken();
  }

  public long trustUsed() {
    return Trust.used(c);
  }

  private void beforeWrite(ContractState contract) {
    c.totals.update(contract);
    c.breaches.check(contract.address, contract);
  }

  @Override
  protected void advance(ContractState contract, boolean repeat) {
    if (c.lacksRules(contract)) {
      SetAside.advance(c, contract, repeat);
    } else {
      Contracts.advance(c, contract, repeat);
    }
  }
}
