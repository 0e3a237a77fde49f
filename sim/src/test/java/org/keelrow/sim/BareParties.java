package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.ledger.Ledger;
import org.keelrow.protocol.ledger.Postings;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.Effects;
import org.keelrow.protocol.party.Party;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.party.core.Journal;
import org.keelrow.rules.StandardRules;

/** Trusting traders and some hubs with no clock or fault, for counting their work. */
final class BareParties {
  static final Policy TRUSTING =
      new Policy(
          new Policy.Trading(true, List.of(), 0, 250_000, false),
          Policy.DEFAULT.lending(),
          Policy.DEFAULT.rebalancing(),
          Policy.TrustLimits.none(List.of()));

  record Member(Party party, Disk disk, Directory directory) {}

  int messages;
  int done;

  final Network network;

  /** Sees the effects of every flush. */
  Consumer<Effects> watcher = _ -> {};

  /** Whether blocks seem full of hand-offs. */
  boolean rush;

  /** Whether blocks leave out what has been submitted. */
  boolean ledgerIsFull;

  private final List<Member> members = new ArrayList<>();
  private final Set<Integer> stopped = new HashSet<>();
  private final List<Submission> submitted = new ArrayList<>();
  private final Postings postings = new Postings(Long.MAX_VALUE);
  private final Ledger ledger;
  private final IntFunction<Signer> signers;
  private final IntFunction<Scheme> schemes;

  BareParties(int hubs, IntFunction<Signer> signers, IntFunction<Scheme> schemes) {
    this(2, hubs, signers, schemes);
  }

  /** The traders have the first accounts. */
  BareParties(int traders, int hubs, IntFunction<Signer> signers, IntFunction<Scheme> schemes) {
    this(Params.DEFAULT, traders, hubs, signers, schemes);
  }

  BareParties(
      Params params,
      int traders,
      int hubs,
      IntFunction<Signer> signers,
      IntFunction<Scheme> schemes) {
    this.signers = signers;
    this.schemes = schemes;
    Genesis genesis =
        new Plan(1, Plan.Weather.CALM, params, traders, hubs, false, 0, 0, List.of(), List.of())
            .genesis(StandardRules.BOOK.latest());
    network = genesis.network();
    ledger = new Ledger(genesis, Stamps.SCHEME, StandardRules.BOOK);
    for (int account = 0; account < traders + hubs; account++) {
      members.add(start(account, new Disk(), null));
    }
    settle();
  }

  Member get(int account) {
    return members.get(account);
  }

  long height() {
    return ledger.height();
  }

  Status.Lease status(Hash lease) {
    return requireNonNull(ledger.lease(lease));
  }

  /** Runs every party until none has work. */
  void settle() {
    while (running().anyMatch(account -> get(account).party.hasWork())) {
      running().forEach(this::flush);
    }
  }

  void stop(int account) {
    stopped.add(account);
  }

  boolean isRunning(int account) {
    return !stopped.contains(account);
  }

  void resume(int account) {
    stopped.remove(account);
  }

  /** Starts a party anew from its disk. */
  void restart(int account) {
    resume(account);
    members.set(account, start(account, get(account).disk, null));
  }

  /** The same, and it books the blocks that it missed. */
  void restartWithPostings(int account) {
    Disk disk = get(account).disk;
    List<Posting> missed =
        postings.after(account, Journal.bookedThrough(disk, account).orElseThrow()).stream()
            .map(posting -> In.decode(posting.bytes(), Posting::read))
            .toList();
    resume(account);
    members.set(account, start(account, disk, missed));
  }

  /** Makes a block of what has been submitted, and gives it to the parties. */
  void nextBlock() {
    if (!ledgerIsFull) {
      submitted.forEach(ledger::submit);
      submitted.clear();
    }
    Block block = ledger.nextBlock();
    postings.add(block, ledger::inClosedChannels);
    if (rush) {
      block = PartyProcess.busy(block, network.params());
    }
    for (int account : running().toArray()) {
      get(account).directory.apply(block);
      show(get(account).party, account, block, null);
    }
  }

  private IntStream running() {
    return IntStream.range(0, members.size()).filter(this::isRunning);
  }

  private static void show(Party party, int account, Block block, @Nullable List<Posting> missed) {
    party.onBlock(
        block.height(),
        block.statuses().stream().filter(s -> s.accounts().contains(account)).toList(),
        missed);
  }

  /** Saves one flush at once, and delivers its messages, prechecked as in a node. */
  Effects flush(int account) {
    return flush(account, 32);
  }

  Effects flush(int account, int mostDue) {
    Member member = get(account);
    Effects effects = member.party.flush(true, 512, mostDue);
    watcher.accept(effects);
    submitted.addAll(effects.submissions());
    member.disk.apply(effects.writes());
    member.party.onSaved(effects.batch());
    for (Effects.Send send : effects.sends()) {
      Member to = get(send.to());
      Message message = In.decode(send.message().encode(), Message::read);
      message.precheck(network.id(), to.directory, account, send.to());
      to.party.onMessage(account, message);
      messages++;
    }
    done += stepsDone(effects);
    return effects;
  }

  /** How many steps of contracts a flush confirms, at once or when it is saved. */
  static int stepsDone(Effects effects) {
    return (int)
        Stream.concat(effects.confirmations().stream(), effects.replies().stream())
            .filter(one -> one.reply() instanceof Reply.Done done && done.version() != null)
            .count();
  }

  private Member start(int account, Disk disk, @Nullable List<Posting> missed) {
    Block snapshot = ledger.snapshot(List.of(account));
    Directory directory = new Directory(schemes.apply(account));
    directory.apply(snapshot);
    Party party =
        new Party(
            new Setup(
                account,
                signers.apply(account),
                network,
                directory,
                StandardRules.BOOK,
                disk,
                TRUSTING,
                () -> false));
    show(party, account, snapshot, missed);
    return new Member(party, disk, directory);
  }
}
