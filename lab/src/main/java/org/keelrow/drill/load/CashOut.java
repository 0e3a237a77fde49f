package org.keelrow.drill.load;

import io.grpc.StatusRuntimeException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.run.Contract;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;
import org.keelrow.protocol.chain.Genesis;

/**
 * Settles every contract and then closes every channel, so that all money is in ledger accounts.
 */
public final class CashOut {
  private final Run run;
  private final Complaints complaints;
  private final Portfolios portfolios;

  public CashOut(Run run, Portfolios portfolios) {
    this.portfolios = portfolios;
    this.run = run;
    this.complaints = new Complaints(run);
  }

  /** Whatever does not end in time is left for the audit to find. */
  public void perform() {
    // The second end sends a pot's release, and those that wait together share a place in a block.
    List<Contract> open =
        run.driver()
            .call(
                () ->
                    run.contracts().all().stream()
                        .filter(contract -> !contract.closed)
                        .sorted(Comparator.comparingInt(contract -> contract.deal().second()))
                        .toList());
    run.log("cashing out");
    stopReopening();
    SplittableRandom prices = run.scenario().random("cash out");
    run.forAll("settling contracts", open, (contract, done) -> settle(contract, prices, done));
    portfolios.settleAll();
    awaitCollected();
    Set<Integer> closing = new HashSet<>();
    for (var channels = channelsBeyond(closing);
        !channels.isEmpty();
        channels = channelsBeyond(closing)) {
      closing.addAll(channels.keySet());
      channels.forEach((channel, first) -> run.driver().submit(() -> close(channel, first)));
      run.awaitNone(
          "closing channels",
          () -> (int) closing.stream().filter(channel -> !run.chain().isClosed(channel)).count());
      awaitCollected();
    }
  }

  /** The market's other channels, each with its first party. */
  private Map<Integer, Integer> channelsBeyond(Set<Integer> known) {
    Map<Integer, Integer> channels = new TreeMap<>(run.chain().openers());
    channels.keySet().removeIf(known::contains);
    channels.values().removeIf(first -> first >= run.market().roster().parties());
    return channels;
  }

  /** Or a party that has left a hub could open a channel after the last one was closed. */
  private void stopReopening() {
    List<Genesis.Channel> channels = run.genesis().channels();
    List<Integer> parties =
        IntStream.range(0, channels.size())
            .filter(run.chain()::isClaimed)
            .flatMap(id -> IntStream.of(channels.get(id).first(), channels.get(id).second()))
            .distinct()
            .filter(party -> !run.nodeOf(party).isDown())
            .boxed()
            .toList();
    run.forAll(
        "ending the reopening of channels",
        parties,
        (party, done) ->
            run.driver()
                .send(
                    party,
                    Request.newBuilder().setSetPolicy(PartyPolicy.newBuilder().setReopen(false)),
                    null,
                    (result, _) -> {
                      complaints.note("setting a policy", result);
                      done.run();
                    }));
  }

  private void settle(Contract contract, SplittableRandom prices, Runnable done) {
    Deal deal = contract.deal();
    run.contracts().retire(contract);
    if (run.contracts().isMature(contract)) {
      done.run();
      return;
    }
    long gain = contract.position.gainAt(run.market().indexes().price(deal.index(), prices));
    new SeenVersions(run)
        .ask(
            contract,
            deal.first(),
            Requests.settle(contract.id(), gain),
            (command, callback) -> run.driver().send(deal.first(), command, deal, callback),
            (result, _) -> {
              if (result.getCode() != ErrorCode.CONTRACT_ENDED) {
                complaints.note("settling a contract", result);
              }
              done.run();
            });
  }

  /** The first side is a hub, which puts many claims in a transaction. */
  private void close(int id, int first) {
    if (!run.chain().isClaimed(id)) {
      run.driver()
          .send(
              first,
              Requests.closeChannel(id, "cashing out"),
              null,
              (result, _) -> complaints.note("closing a channel", result));
    }
  }

  private void awaitCollected() {
    Map<Integer, Integer> held = new HashMap<>();
    IntStream.range(0, run.market().roster().parties()).forEach(party -> held.put(party, 1));
    run.awaitNone(
        "collecting leases",
        () -> {
          held.replaceAll(this::stillHeld);
          held.values().removeIf(count -> count == 0);
          return held.values().stream().mapToInt(Integer::intValue).sum();
        });
  }

  private int stillHeld(int party, int before) {
    try {
      PartySummary summary =
          run.client(party)
              .calls()
              .getSummary(PartyQuery.newBuilder().setParty(Integer.toString(party)).build());
      return summary.getLeases()
          + summary.getInstallingLeases()
          + summary.getRecoveringLeases()
          + summary.getLiveContracts();
    } catch (StatusRuntimeException away) {
      return before;
    }
  }
}
