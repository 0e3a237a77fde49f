package org.keelrow.check.clients;

import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.keelrow.api.v1.Channel;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.ContractQuery;
import org.keelrow.api.v1.DecideAsk;
import org.keelrow.api.v1.End;
import org.keelrow.api.v1.EventPage;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.LeaseQuery;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Split;
import org.keelrow.api.v1.WithdrawAsk;

/** What a party does apart from trading: it decides, moves money and reads its books. */
final class Office {
  static final int HIGHEST_RATE_PPM = 200_000;

  private static final long MOST_MOVED = 1_000_000_000;

  /** Enough for a good many contracts. */
  private static final long FUNDING = 15 * Deal.STAKE;

  private final Floor floor;
  private final Client party;

  Office(Floor floor, Client party) {
    this.floor = floor;
    this.party = party;
  }

  /**
   * Approves most asks, rejects some and ignores a few. An ask's id decides, so it never wavers.
   * Some are decided late, when the contract has changed or the ask has gone.
   */
  void decide(Random random) {
    Tasks decisions = new Tasks();
    Set<Long> inHand = ConcurrentHashMap.newKeySet();
    while (floor.watching) {
      for (Contract contract :
          party.contracts(ContractQuery.newBuilder().setNeedsDecision(true)).orElse(List.of())) {
        for (ContractAsk ask : contract.getAsksList()) {
          int lot = MassExit.owns(contract) ? 4 : Math.floorMod(ask.getId(), 16);
          if (ask.getNeedsDecision() && (lot > 0 || !floor.trading) && inHand.add(ask.getId())) {
            var decision = DecideAsk.newBuilder().setContract(contract.getId()).setAsk(ask.getId());
            Random own = new Random(random.nextLong());
            decisions.start(
                () -> {
                  floor.pause(own, lot > 12 ? 2500 : 1);
                  party.run(Request.newBuilder().setDecide(decision.setApprove(lot > 3)), own);
                  inHand.remove(ask.getId());
                });
          }
        }
      }
      Tasks.sleep(150);
    }
    decisions.join();
  }

  /** Reads what its hubs charge, and accepts some of their rises. */
  void acceptRates(Random random) {
    while (floor.pause(random, 3000)) {
      party.leases(LeaseQuery.newBuilder().addStages(Lease.Stage.ACTIVE));
      var query = ContractQuery.newBuilder().setNeedsRateConsent(true);
      for (Contract contract : party.contracts(query).orElse(List.of())) {
        if (contract.getId().hashCode() % 2 == 0) {
          Request.Builder command = Request.newBuilder();
          command
              .getAcceptRateBuilder()
              .setContract(contract.getId())
              .setRatePpm(contract.getAskedRatePpm());
          party.run(command, random);
        }
      }
    }
  }

  /** Takes back asks and approvals of opens, unwinds and collateral, often as they are signed. */
  void withdrawAsks(Random random) {
    var query =
        ContractQuery.newBuilder().addPhases(Contract.Phase.OPENING).addPhases(Contract.Phase.LIVE);
    while (floor.pause(random, 1000)) {
      for (Contract contract : party.contracts(query).orElse(List.of())) {
        for (ContractAsk ask : contract.getAsksList()) {
          Operation asked = ask.getOperation();
          // Opens are slow under faults, so few would be left if any of them might be withdrawn.
          boolean suits =
              (contract.getPhase() == Contract.Phase.OPENING && ask.getId() % 3 == 0)
                  || asked.hasUnwind()
                  || asked.hasCollateral();
          if (suits
              && !MassExit.owns(contract)
              && !ask.getNeedsDecision()
              && random.nextInt(3) == 0) {
            var withdraw =
                WithdrawAsk.newBuilder().setContract(contract.getId()).setAsk(ask.getId());
            party.run(Request.newBuilder().setWithdrawAsk(withdraw), random);
          }
        }
      }
    }
  }

  void repeatOldRequests(Random random) {
    while (floor.pause(random, 400)) {
      party.repeatAny(random);
    }
  }

  /** Without this, a long run would have no path left once its channels had been closed. */
  void replaceChannels(Random random) {
    while (floor.pause(random, 6000)) {
      party.channels().ifPresent(channels -> replace(channels, random));
    }
  }

  private void replace(List<Channel> channels, Random random) {
    Set<String> missing = new HashSet<>(floor.hubs.stream().map(Client::name).toList());
    missing.remove(party.name());
    for (Channel channel : channels) {
      if (channel.getStage() != Channel.Stage.CLOSED) {
        missing.remove(channel.getPeer().getName());
      }
      Split deposited = channel.getDeposited();
      long own = channel.getEnd() == End.FIRST ? deposited.getFirst() : deposited.getSecond();
      if (channel.getStage() == Channel.Stage.OPEN && own < FUNDING) {
        var deposit = Request.newBuilder();
        deposit.getDepositBuilder().setChannel(channel.getId()).setAmount(FUNDING);
        party.run(deposit, random);
      }
    }
    for (String hub : missing) {
      var open = Request.newBuilder();
      open.getOpenChannelBuilder().setPeer(hub).setDeposit(FUNDING);
      party.run(open, random);
    }
  }

  void moveMoney(Random random) {
    while (floor.pause(random, 2500)) {
      List<Channel> channels = party.channels().orElse(List.of());
      if (channels.isEmpty()) {
        continue;
      }
      int channel = Tasks.pick(random, channels).getId();
      String other =
          Tasks.pick(random, floor.everyone().stream().filter(one -> !one.equals(party)).toList())
              .name();
      long amount = random.nextLong(1, MOST_MOVED);
      Request.Builder command = Request.newBuilder();
      String label = "r";
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> command.getDepositBuilder().setChannel(channel).setAmount(amount);
        case 3, 4, 5 -> command.getWithdrawBuilder().setChannel(channel).setAmount(amount);
        case 6 -> command.getOpenChannelBuilder().setPeer(other).setDeposit(amount);
        case 7 -> {
          label = "bad";
          command
              .getTransferBuilder()
              .setTo(other)
              .setAmount(random.nextBoolean() ? -amount : 1L << 50);
        }
        default ->
            command
                .getTransferBuilder()
                .setTo(other)
                .setAmount(amount)
                .setReference("invoice " + random.nextLong());
      }
      party.resolve(party.request(label, command), random);
    }
  }

  /**
   * A hub declines renewals, reprices, raises limits that bind nothing, and may close a channel.
   */
  void runHub(Random random) {
    int limit = 1_000_000;
    long most = 1L << 40;
    while (floor.pause(random, 5000)) {
      Request.Builder command = Request.newBuilder();
      int dice = random.nextInt(30);
      if (dice == 0) {
        party
            .channels()
            .ifPresent(
                all ->
                    command.getCloseChannelBuilder().setChannel(Tasks.pick(random, all).getId()));
      } else if (dice < 10) {
        party
            .leases(LeaseQuery.newBuilder().addStages(Lease.Stage.ACTIVE))
            .filter(leases -> !leases.isEmpty())
            .ifPresent(
                leases ->
                    command
                        .getDeclineRenewalBuilder()
                        .setLease(Tasks.pick(random, leases).getId()));
      } else if (dice < 16) {
        command
            .getPublishBuilder()
            .getOfferBuilder()
            .setRatePpm(random.nextInt(100_000, HIGHEST_RATE_PPM))
            .setMost(++most);
      } else {
        // For a while it may take no new lease at all.
        command.getSetPolicyBuilder().setMaxRatePpm(++limit).setUnarmedCap(dice < 19 ? 0 : 1000);
      }
      if (command.getCommandCase() != Request.CommandCase.COMMAND_NOT_SET) {
        Request request = party.request("r", command);
        party.resolve(request, random);
        if (random.nextInt(4) == 0) {
          party.resolve(withAnotherLimit(request, ++limit), random);
        }
      }
    }
  }

  private static Request withAnotherLimit(Request used, int limit) {
    return used.toBuilder().setSetPolicy(PartyPolicy.newBuilder().setMaxRatePpm(limit)).build();
  }

  /** Follows its events closely, and now and then reads old ones again and takes a statement. */
  void followEvents(Random random) {
    long cursor = 0;
    while (floor.watching) {
      cursor = party.events(cursor, 100, 1000).map(EventPage::getCursor).orElse(cursor);
      switch (random.nextInt(40)) {
        case 0 -> party.statement(Math.max(0, cursor - random.nextInt(30)));
        case 3 -> party.statement(random.nextLong(cursor + 1));
        case 1, 2 -> party.events(random.nextLong(cursor + 1), 10, 0);
        default -> Tasks.sleep(100);
      }
    }
  }

  void readBalances(Random random) {
    while (floor.watching) {
      party
          .summary()
          .ifPresent(summary -> floor.height.accumulateAndGet(summary.getHeight(), Math::max));
      if (random.nextInt(4) == 0) {
        party.channels();
      }
      Tasks.sleep(random.nextInt(400));
    }
  }
}
