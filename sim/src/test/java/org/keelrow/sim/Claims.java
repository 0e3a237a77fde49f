package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Withdrawal;

/** The cheats take any document that they can complete to the ledger, however stale. */
final class Claims {
  /** Each sweep tries everything, and more would be taken for the honest parties' storm. */
  private static final int SWEEPS_COUNTED_A_BLOCK = 8;

  final FastCheats fast;

  private final World world;
  private final Loot loot;
  private final Dice dice;
  private final List<Integer> moves;

  /** Whether they keep a release until it has expired. */
  private final boolean hoards;

  private long sweptAt;
  private int sweeps;

  Claims(World world, Loot loot) {
    this.world = world;
    this.loot = loot;
    dice = world.dice.fork();
    moves = dice.some(IntStream.range(0, 10).boxed().toList());
    hoards = dice.percent(50);
    fast = new FastCheats(world, loot, this, dice.fork());
  }

  void any() {
    switch (dice.pick(moves)) {
      case 0 -> claimChannel(dice.pick(world.chain.channels()).id());
      case 1, 2 -> dice.any(loot.seen.leases.values()).ifPresent(this::claimLease);
      case 3, 4 -> dice.any(loot.seen.contracts.values()).ifPresent(this::claimContract);
      case 5 -> drainWithAnInventedLease();
      case 6 -> dice.any(loot.seen.withdrawals).ifPresent(this::withdraw);
      default -> dice.any(loot.seen.leases.values()).ifPresent(this::handOff);
    }
  }

  void claimChannel(int channel) {
    submit(
        loot.seen.partiesOf(channel),
        new Item.ClaimChannel(channel, anyOrNone(loot.ofChannel(channel))));
  }

  void claimChannel(Cosigned<ChannelVersion> signed) {
    int channel = signed.body().channel();
    submit(loot.seen.partiesOf(channel), new Item.ClaimChannel(channel, signed));
  }

  void claimLease(LeaseTerms terms) {
    submit(terms.parties(), new Item.ClaimLease(terms, anyOrNone(loot.ofLease(terms))));
  }

  void claimContract(ContractTerms terms) {
    Cosigned<ContractVersion> version = anyOrNone(loot.ofContract(terms));
    Status.Contract status = world.chain.ledger.contract(terms.address());
    long floor = version == null && status != null ? world.chain.named(status.shown().number()) : 0;
    submit(List.of(terms.first(), terms.second()), new Item.ClaimContract(terms, version, floor));
  }

  void claimContract(ContractTerms terms, ContractVersion version) {
    loot.cosign(version, terms.first(), terms.second())
        .ifPresent(
            signed ->
                submit(
                    List.of(terms.first(), terms.second()), new Item.ClaimContract(terms, signed)));
  }

  /** From any hop of a cheat; fast, or with any version or none, and a closed channel's proof. */
  void handOff(LeaseTerms terms) {
    handOff(terms, anyOrNone(loot.ofLease(terms)));
  }

  void handOff(LeaseTerms terms, @Nullable SignedLease version) {
    handOff(terms, version, fast.isChosen());
  }

  void handOffInFull(LeaseTerms terms) {
    handOff(terms, anyOrNone(loot.ofLease(terms)), false);
  }

  private void handOff(LeaseTerms terms, @Nullable SignedLease version, boolean isFast) {
    List<Integer> hops =
        IntStream.rangeClosed(0, terms.hubs())
            .filter(hop -> !cheatsAmong(terms.parties().subList(hop, hop + 2)).isEmpty())
            .boxed()
            .toList();
    if (hops.isEmpty()) {
      return;
    }
    int hop = dice.pick(hops);
    int sender = dice.pick(cheatsAmong(terms.parties().subList(hop, hop + 2)));
    // An honest ledger looks only at the channel that the terms name for the hop.
    int named = dice.percent(5) ? dice.below(terms.hubs() + 1) : hop;
    if (isFast) {
      fast.handOff(sender, terms, named);
      return;
    }
    Item.Proven proxy =
        proxiesIn(world.chain.channel(terms.channels().get(hop))).stream()
            .filter(proven -> proven.proxy().lease().equals(terms.address()) && dice.percent(70))
            .findFirst()
            .orElse(null);
    world.chain.submitNow(sender, new Item.HandOff(terms, named, version, proxy));
  }

  void handOffEveryLeaseOf(int channel) {
    List.copyOf(loot.seen.leases.values()).stream()
        .filter(terms -> terms.channels().contains(channel))
        .limit(4)
        .forEach(this::handOff);
  }

  /** Takes whatever the ledger will pay, before the honest parties do. */
  void collect() {
    sweeps = sweptAt == world.height() ? sweeps + 1 : 1;
    sweptAt = world.height();
    if (sweeps > SWEEPS_COUNTED_A_BLOCK) {
      world.chain.uncounted(this::sweep);
    } else {
      sweep();
    }
  }

  private void sweep() {
    for (Status.Channel channel : world.chain.channels()) {
      proxiesIn(channel)
          .forEach(proven -> submit(channel.accounts(), new Item.PayProxy(channel.id(), proven)));
    }
    for (LeaseTerms terms : List.copyOf(loot.seen.leases.values())) {
      Status.Lease status = world.chain.ledger.lease(terms.address());
      if (status != null && status.pot() != null && status.potPaid() == null) {
        List<Integer> ends = List.of(terms.parties().getFirst(), terms.parties().getLast());
        submit(ends, new Item.CollectPot(terms.address()));
        // Two cheats can sign any release. Trying all that they ever invented would multiply them.
        List<Release> releases =
            new ArrayList<>(cheatsAmong(ends).equals(ends) ? List.of() : loot.seen.releases);
        releases.add(
            new Release(terms.address(), dice.between(0, terms.total()), world.height() + 9));
        dice.shuffled(releases).stream()
            .filter(release -> release.lease().equals(terms.address()))
            .filter(release -> !hoards || release.expiry() < world.height())
            .forEach(this::release);
      }
    }
  }

  void release(Release release) {
    List<Integer> path = loot.seen.terms(release.lease()).parties();
    List<Integer> ends = List.of(path.getFirst(), path.getLast());
    loot.cosign(release, ends.getFirst(), ends.getLast())
        .ifPresent(signed -> submit(ends, new Item.ReleasePot(signed)));
  }

  /** Shows a version that the others may never have seen complete. */
  void answer(Status status) {
    List<? extends Answer> answers =
        switch (status) {
          case Status.Channel channel ->
              loot.ofChannel(channel.id()).stream().map(Answer.OnChannel::new).toList();
          case Status.Contract contract ->
              loot.ofContract(requireNonNull(loot.seen.contracts.get(contract.address()))).stream()
                  .map(Answer.OnContract::new)
                  .toList();
          case Status.Lease lease ->
              loot.ofLease(loot.seen.terms(lease.address())).stream()
                  .map(signed -> new Answer.OnLease(lease.address(), signed, removals(lease)))
                  .toList();
          default -> List.of();
        };
    dice.any(
            answers.reversed().stream()
                .filter(answer -> answer.beats(status))
                .limit(dice.oneOf(1, 9))
                .toList())
        .ifPresent(answer -> world.chain.submitNow("cheats", answer));
  }

  private List<Signature> removals(Status.Lease lease) {
    Hash digest = SignedLease.removalDigest(world.network.id(), lease.address());
    int accused =
        lease.unjudged() != null
            ? lease.unjudged().sender()
            : requireNonNull(lease.window()).sender();
    return loot.signature(accused, digest).stream().toList();
  }

  /**
   * Terms alone need no signature. A full hand-off of them would let a cheat empty its channels.
   */
  private void drainWithAnInventedLease() {
    Status.Channel channel = dice.pick(world.chain.channels());
    if (channel.holds() > 0) {
      LeaseTerms terms =
          fast.invent(channel, dice.between(channel.holds() * 9 / 10 + 1, channel.holds()), 0);
      submit(channel.accounts(), new Item.HandOff(terms, 0, null, null));
      fast.park(channel);
    }
  }

  private void withdraw(Withdrawal withdrawal) {
    List<Integer> parties = loot.seen.partiesOf(withdrawal.channel());
    loot.cosign(withdrawal, parties.getFirst(), parties.getLast())
        .ifPresent(signed -> submit(parties, new Item.Withdraw(signed)));
  }

  private List<Item.Proven> proxiesIn(Status.Channel channel) {
    Cosigned<ChannelVersion> stood = world.chain.ledger.signedChannel(channel.id());
    if (!channel.closed() || stood == null) {
      return List.of();
    }
    Hash root = stood.body().root();
    return loot.proxies(root).keySet().stream().map(slot -> loot.prove(root, slot)).toList();
  }

  private <T> @Nullable T anyOrNone(List<T> versions) {
    if (versions.isEmpty() || dice.percent(20)) {
      return null;
    }
    return dice.percent(60)
        ? versions.get(Math.max(0, versions.size() - dice.oneOf(1, 2, 2)))
        : dice.pick(versions);
  }

  private List<Integer> cheatsAmong(List<Integer> accounts) {
    return accounts.stream().filter(world.plan.cheats()::contains).toList();
  }

  void submit(List<Integer> entitled, Item item) {
    dice.any(cheatsAmong(entitled)).ifPresent(sender -> world.chain.submitNow(sender, item));
  }
}
