package org.keelrow.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.LeaseView;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.command.Urgency;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.message.Message;
import org.keelrow.protocol.party.Views;
import org.keelrow.protocol.party.core.Allowances;
import org.keelrow.protocol.party.core.Breaches;
import org.keelrow.protocol.rules.RuleBook;
import org.keelrow.protocol.store.Instalments;
import org.keelrow.rules.StandardRules;

/** One party's machine: it starts and kills the party's process, and holds its fault dials. */
final class Host {
  /** For a command of the node's own, whose reply no client hears. */
  static final long OWN_TICKET = Long.MIN_VALUE;

  private static final UnaryOperator<Block> NO_BLINKERS = UnaryOperator.identity();

  final int account;
  final Keepers keepers;
  final @Nullable Quorum quorum;

  final HeapArchive archive = new HeapArchive();
  Policy policy;
  Allowances allowed = Allowances.USUAL;
  boolean overQuota;
  boolean keepersAreFar;

  /** Those that its notices are to name. */
  List<Hash> keeperList = LeftNotices.KEEPERS;

  /** How many bytes its keepers say that it may still store. */
  long room = Long.MAX_VALUE;

  RuleBook rules = StandardRules.BOOK;
  Breaches.Listener onBreach = Breaches.Listener.FAIL;
  Instalments instalments = Instalments.STANDARD;

  /** The most ticks that a save takes to reach each keeper. */
  long saveTicks = 5;

  /** The ticks that it takes for each status that it takes in, and each record that it writes. */
  long workTicks;

  /**
   * The same for each message and each record that it reads or writes. Its engine's clock shows
   * this time, so its turns stay short, as those of a node on a slow core do.
   */
  double stepTicks;

  /** The most ticks that a block takes to arrive. */
  long feedTicks = 50;

  /** Until then no save reaches a second keeper. */
  long savesStalledUntil;

  /** Until then none reaches even the first. */
  long receiptsStalledUntil;

  long feedFrozenUntil;

  /** Until then its node is too busy to read the mail that it has received. */
  long mailUnreadUntil;

  /** Whether it is sent every block, however far it is behind. */
  boolean getsEveryBlock;

  /** What a cheat lets its own party see of a block. */
  UnaryOperator<Block> blinkers = NO_BLINKERS;

  /** Whether the party's own answers reach the ledger. A cheat keeps them for the last block. */
  boolean answers = true;

  BiConsumer<Long, Reply> onReply = (_, _) -> {};

  /** The last block that it missed and whose posting it was never given. */
  long lastGap;

  private final World world;
  private @Nullable PartyProcess current;

  /** A fenced copy that has not noticed yet. */
  private @Nullable PartyProcess older;

  /** The log of a copy that is still fencing and restoring. */
  private @Nullable NodeLog starting;

  private int effectsToLive = -1;
  private long downTicks;
  private boolean retired;
  private boolean fencedCopyIsSending;

  Host(World world, int account) {
    this.world = world;
    this.account = account;
    workTicks = world.plan.partyTicks();
    keepers = new Keepers(world, account);
    quorum = world.plan.hasAQuorum(account) ? new Quorum(world, this) : null;
    policy =
        new Policy(
            new Policy.Trading(true, List.of(), 100_000, 250_000, true, world.plan.rateRisePpm()),
            Policy.DEFAULT.lending(),
            Policy.DEFAULT.rebalancing(),
            Policy.TrustLimits.none(List.of(world.plan.outsider())));
    world.chain.watchers.add(block -> each(process -> process.feed(block)));
  }

  void start() {
    if (current != null || starting != null || retired) {
      return;
    }
    world.trace.log(this, "starts", "");
    if (quorum == null) {
      keepers.fence();
      Instalments.resume(keepers.disk, keepers::save);
      current = new PartyProcess(world, this, null);
    } else {
      starting = new NodeLog(world, this, quorum, this::onRestored);
    }
  }

  private void onRestored(NodeLog log) {
    starting = null;
    current = new PartyProcess(world, this, log);
  }

  /** Starts a second copy. The first runs on, but can save nothing once it is fenced. */
  void startTwin() {
    if (current != null && older == null) {
      world.trace.log(this, "is started twice", "");
      older = current;
      older.fence();
      current = null;
      start();
    }
  }

  void stopTwin() {
    if (older != null) {
      older.kill();
      older = null;
    }
  }

  void kill() {
    world.trace.log(this, "is killed", "");
    each(PartyProcess::kill);
    if (starting != null) {
      starting.close();
    }
    starting = null;
    current = null;
    older = null;
    effectsToLive = -1;
  }

  /**
   * As when its machine sleeps. It wakes to old mail, and only then to the blocks that it missed.
   */
  void pause(long ticks) {
    world.trace.log(this, "is paused for", ticks);
    feedFrozenUntil = Math.max(feedFrozenUntil, world.clock.now() + ticks + feedTicks);
    each(process -> process.pause(ticks));
  }

  void retire() {
    retired = true;
    kill();
  }

  /** Kills the process just before a later effect, and starts it again after a time. */
  void crashAfter(int effects, long ticks) {
    effectsToLive = effects;
    downTicks = ticks;
  }

  /** Calls off a crash, and says whether one was still to come. */
  boolean spare() {
    boolean doomed = effectsToLive >= 0;
    effectsToLive = -1;
    return doomed;
  }

  /** Called before each effect, which may be the one that the process does not live to see. */
  void beforeEffect() {
    if (effectsToLive >= 0 && effectsToLive-- == 0) {
      kill();
      world.clock.after(downTicks, this::start);
    }
  }

  void send(PartyProcess sender, Wires.Letter letter) {
    fencedCopyIsSending = current != null && sender.equals(older);
    world.wires.send(letter);
    fencedCopyIsSending = false;
  }

  /** Whether the letter at the wires' gates is from a copy that can never save again. */
  boolean fencedCopyIsSending() {
    return fencedCopyIsSending;
  }

  void receive(int from, Message message) {
    each(process -> process.receive(from, message));
  }

  void command(long ticket, String requestId, Command command) {
    each(
        process ->
            process.give(
                engine ->
                    engine.onRequest(account, ticket, requestId, command, Urgency.of(command))));
  }

  void bulkUpdate(long ticket, String requestId, Command.Update update) {
    each(
        process ->
            process.give(
                engine -> engine.onRequest(account, ticket, requestId, update, Urgency.BULK)));
  }

  boolean isRetired() {
    return retired;
  }

  boolean isWorking() {
    return current != null && current.isWorking();
  }

  /** A cheat's party gets none, since they would show it what its blinkers hide. */
  List<Posting> postingsAfter(long height) {
    if (!blinkers.equals(NO_BLINKERS)) {
      return List.of(Posting.gap(0));
    }
    List<Posting> postings =
        world.chain.postings.after(account, height).stream()
            .map(posting -> In.decode(posting.bytes(), Posting::read))
            .toList();
    postings.stream().filter(Posting::isGap).forEach(gap -> lastGap = gap.height());
    return postings;
  }

  /** The party's saved records. */
  Views views() {
    return new Views(account, world.network, archive.behind(() -> keepers.disk));
  }

  List<ContractView> contracts() {
    List<ContractView> all = new ArrayList<>();
    views().contracts(Hash.ZERO, all::add);
    return all;
  }

  List<Event> events() {
    List<Event> all = new ArrayList<>();
    views().events(0, all::add);
    return all;
  }

  long withdrawnAlone(int channel) {
    return events().stream()
        .filter(event -> event.channel() == channel && event.text().equals(Event.ALONE))
        .mapToLong(Event::amount)
        .sum();
  }

  List<LeaseView> leases() {
    List<LeaseView> all = new ArrayList<>();
    views().leases(Hash.ZERO, all::add);
    return all;
  }

  @Override
  public String toString() {
    return world.plan.nameOf(account);
  }

  void each(Consumer<PartyProcess> action) {
    Stream.of(current, older).filter(Objects::nonNull).toList().forEach(action);
  }
}
