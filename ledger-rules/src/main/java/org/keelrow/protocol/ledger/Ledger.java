package org.keelrow.protocol.ledger;

import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.ints.IntSets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.IssuerBook;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Network;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.rules.RuleBook;

/**
 * The ledger as a deterministic state machine: replicas that make the same calls to {@link #offer}
 * and {@link #nextBlock} hold the same state.
 *
 * <p>{@link #check}, {@link #height} and the look-ups of one object may run on any thread at any
 * time, and may see a block that is still being made. All other calls need one thread at a time.
 */
public final class Ledger {
  public static final int SIZES_KEPT = 1000;
  private static final int IMAGE_BYTES_AN_OBJECT = 200;

  private final Deque<Long> recentBytes = new ArrayDeque<>();
  private final Network network;
  private final State state;
  private final Answers answers;
  private final TxQueue queue;
  private final Admission admission;
  private volatile long height;

  /** The ledger at height 0. A genesis that breaks the ledger's rules is {@link Malformed}. */
  public Ledger(Genesis genesis, Scheme scheme, RuleBook rules) {
    this(genesis, scheme, rules, ColdStore.NONE);
  }

  /** The same, with a place to which {@link #moveFinished} can move records. */
  public Ledger(Genesis genesis, Scheme scheme, RuleBook rules, ColdStore store) {
    this(genesis.network(), genesis.cents(), scheme, rules, store);
    state.start(genesis);
  }

  private Ledger(
      Network network, long centsAtGenesis, Scheme scheme, RuleBook rules, ColdStore store) {
    this.network = network;
    state = new State(network.params(), scheme, rules, store, centsAtGenesis);
    answers = new Answers(state);
    queue = new TxQueue(network.params(), state.accounts::weight);
    admission = new Admission(network, scheme, state, answers, queue);
  }

  /** Reads the chunks that {@link Image#write} gave, in order. */
  public static Ledger read(
      Genesis genesis, Scheme scheme, RuleBook rules, Iterator<byte[]> chunks) {
    return read(genesis, scheme, rules, ColdStore.NONE, chunks);
  }

  /** The same, for an image that may list segments of this store. */
  public static Ledger read(
      Genesis genesis, Scheme scheme, RuleBook rules, ColdStore store, Iterator<byte[]> chunks) {
    Ledger ledger = new Ledger(genesis.network(), genesis.cents(), scheme, rules, store);
    ledger.height = Image.read(chunks, ledger.network.id(), ledger.state, ledger.queue);
    return ledger;
  }

  public Network network() {
    return network;
  }

  /** The height of the last block. */
  public long height() {
    return height;
  }

  /**
   * Checks a submission's size and signatures, once, at the replica that received it. Items that
   * are already queued or cannot succeed are dropped before any signature is checked.
   *
   * @return what is left, to be replicated and given to {@link #offer}
   * @throws Refused if nothing is left, for the first item's reason
   */
  public Checked check(Submission submission) {
    return admission.check(submission, height + 1);
  }

  /**
   * Checks again the size and the signatures of what a replica admitted, just before it is offered.
   *
   * @throws Refused if an honest replica would not have admitted all of it
   */
  public void audit(Admitted admitted) {
    admission.audit(admitted);
  }

  /**
   * Queues a checked submission. Returns null if any of it was taken, and otherwise the reason. A
   * refusal changes nothing, except that {@code OVERLOADED} may have changed the queue.
   */
  public @Nullable Refusal offer(Checked checked) {
    try {
      switch (checked) {
        case Checked.Items tx -> {
          BareHandOffs.refuseAmong(tx.items(), state.leases);
          queue.add(admission.stillWanted(tx, height + 1, true));
        }
        case Checked.Defence defence -> answers.offer(defence);
      }
      return null;
    } catch (Refused refused) {
      return refused.code();
    }
  }

  /** {@link #check} and {@link #offer} in one step, for a ledger that is not replicated. */
  public @Nullable Refusal submit(Submission submission) {
    try {
      return offer(check(submission));
    } catch (Refused refused) {
      return refused.code();
    }
  }

  /** The rules by which the next block is made. */
  public Status.Rules rules() {
    return state.accounts.directory().rules();
  }

  /**
   * Follows this edition from the next block on. One that adds nothing to the present edition, or
   * takes something away, changes nothing. Issuers that it does not name stay as they are.
   *
   * @return whether the rules changed
   * @throws UnsupportedEdition if this program lacks it; the ledger is then of no further use
   */
  public boolean adopt(Edition edition) {
    if (!edition.includes(state.edition())) {
      return false;
    }
    Edition next = edition.naming(state.edition().issuers()).naming(edition.issuers());
    boolean upgrades = !next.equals(state.edition()) && next.suits(accounts());
    if (upgrades) {
      state.adopt(next, height + 1);
    }
    return upgrades;
  }

  /** The next block, on the beat of those before it. */
  public Block nextBlock() {
    return nextBlock(0, Capacity.rationedClaimsPerBlock(network.params()), true);
  }

  /**
   * Fills a block from the queue, and decides the disputes whose windows end in it.
   *
   * @param epochMs its time by the replicas' clocks, or 0 if the log gives none
   * @param ration the bound on claims that risk no bond
   * @param packsHandOffs whether a place is filled up from its sender's other hand-offs
   */
  public Block nextBlock(long epochMs, int ration, boolean packsHandOffs) {
    long next = height + 1;
    state.beginBlock(next, epochMs);
    BlockMaker maker = new BlockMaker(state, answers, queue, next, ration, packsHandOffs);
    List<Integer> byLane = maker.fill();
    recentBytes.addLast(maker.bytes());
    if (recentBytes.size() > SIZES_KEPT) {
      recentBytes.removeFirst();
    }
    state.endBlock(next);
    height = next;
    return new Block(next, false, byLane, state.changes.drain());
  }

  /**
   * Moves the finished leases and contracts to the cold store, if there are so many. No block
   * depends on that, but images do, so replicas that compare theirs make the same calls.
   */
  public void moveFinished(int segmentRows) {
    state.cold.takeFrom(
        List.of(state.leases.table(), state.contracts.table(), state.issuers.references),
        segmentRows);
  }

  /** A block's time, which is a forecast if it is yet to be made. */
  public OptionalLong timeOf(long block) {
    return state.accounts.directory().times().of(block, state.params.blockMs());
  }

  /** The sizes of the latest blocks that this copy made, oldest first. They are not in an image. */
  public List<Long> recentBytes() {
    return List.copyOf(recentBytes);
  }

  /** The public statuses, and all that concern these accounts. Unknown accounts add nothing. */
  public Block snapshot(Collection<Integer> accounts) {
    return statusSnapshot(new IntLinkedOpenHashSet(accounts)).toBlock();
  }

  /** The same for these accounts or for all, with the long part of the work left for later. */
  public StatusSnapshot statusSnapshot(@Nullable IntSet accounts) {
    return statusSnapshot(accounts, -1);
  }

  /**
   * The same, but without the public statuses if this is the height of those that its caller has.
   */
  public StatusSnapshot statusSnapshot(@Nullable IntSet accounts, long publicAt) {
    List<Status> head = publicAt == height ? new ArrayList<>() : state.publicStatuses();
    head.addAll(state.balances(accounts == null ? IntSets.fromTo(0, accounts()) : accounts));
    return new StatusSnapshot(
        new Block(height, true, Collections.nCopies(Lane.values().length, 0), head),
        state.records(accounts));
  }

  /** A copy of the whole state, queue included, that shares its immutable values. */
  public Image image() {
    return new Image(network.id(), height, state, queue);
  }

  /** The rough size of an {@link #image}, which takes no time to tell. */
  public long imageBytes() {
    long objects =
        (long) accounts()
            + state.channels.count()
            + state.leases.table().onHeap()
            + state.contracts.table().onHeap();
    return queue.bytes() + IMAGE_BYTES_AN_OBJECT * objects;
  }

  /** Where all the money is. It visits every account and channel. */
  public Totals totals() {
    return state.totals();
  }

  /** The issuers' business that concerns an account, and what has used a bank reference. */
  public IssuerBook issuerBook(int account, String bankReference) {
    return state.issuers.bookFor(account, bankReference);
  }

  /**
   * Says why an item for an issuer would do nothing, which a block never tells its sender. Its
   * sequence number and its sender's funds are not looked at.
   *
   * @throws Refused with the reason
   */
  public void rehearse(int sender, Item item) {
    switch (item) {
      case Item.Endorse endorse -> state.issuers.requireOpen(sender, endorse.order());
      case Item.Redeem redeem -> state.issuers.redemptions.ask(sender, redeem, height + 1);
      default -> throw Refusal.INVALID.because("not an item for an issuer");
    }
  }

  /** The transactions or answers that wait in a lane. */
  public int waiting(Lane lane) {
    return switch (lane) {
      case LAST_ANSWERS, UNUSED -> 0;
      case ANSWERS ->
          state.disputes.waiting(Dispute.Line.FIRST) + state.disputes.waiting(Dispute.Line.FURTHER);

      case HAND_OFFS, CLAIMS, REST -> queue.lane(lane).size();
    };
  }

  public int openWindows() {
    return state.disputes.count();
  }

  /** The statuses of the objects whose windows end soonest. */
  public List<Status> endingFirst(int most) {
    return state.disputes.endingFirst(most).stream().map(state::statusOf).toList();
  }

  /** Accounts are numbered from 0 up to this, without gaps. */
  public int accounts() {
    return state.accounts.directory().accounts();
  }

  public Status.@Nullable Listing listing(int account) {
    return state.accounts.directory().listing(account);
  }

  public @Nullable Integer accountNamed(String name) {
    return state.accounts.directory().accountNamed(name);
  }

  public Status.@Nullable Listing listingWithKey(Blob key) {
    Integer account = state.accounts.directory().accountWithKey(key);
    return account == null ? null : listing(account);
  }

  public Status.@Nullable Balance balance(int account) {
    return state.accounts.find(account);
  }

  public Status.@Nullable Channel channel(int id) {
    return state.channel(id);
  }

  public Status.@Nullable Lease lease(Hash address) {
    Leases.Held held = state.leases.find(address);
    return held == null ? null : held.status();
  }

  /** The parties of those channels of a lease that have closed. */
  public Set<Integer> inClosedChannels(Hash lease) {
    LeaseTerms terms = state.leases.get(lease).terms();
    Set<Integer> parties = new HashSet<>();
    for (int hop = 0; hop < terms.channels().size(); hop++) {
      Status.Channel channel = channel(terms.channels().get(hop));
      if (channel != null && channel.closed() && Leases.carries(channel, terms, hop)) {
        parties.addAll(channel.accounts());
      }
    }
    return parties;
  }

  public Status.@Nullable Contract contract(Hash address) {
    Contracts.Held held = state.contracts.find(address);
    return held == null ? null : held.status();
  }

  /** The highest version shown, with its signatures; null if none, or only version 0, was shown. */
  public @Nullable Cosigned<ChannelVersion> signedChannel(int id) {
    Channels.Held held = state.channels.find(id);
    return held == null ? null : held.signed();
  }

  /**
   * The highest version shown, with its signatures; null if none, if a brief hand-off showed it, or
   * once the lease has been in the cold store.
   */
  public @Nullable SignedLease signedLease(Hash address) {
    Leases.Held held = state.leases.find(address);
    return held == null ? null : held.signed();
  }

  /**
   * The highest version shown, with its signatures; null if none, or only version 0, was shown, or
   * once the contract is in the cold store.
   */
  public @Nullable Cosigned<ContractVersion> signedContract(Hash address) {
    Contracts.Held held = state.contracts.find(address);
    return held == null ? null : held.signed();
  }
}
