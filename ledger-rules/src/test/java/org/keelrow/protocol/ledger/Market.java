package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Proxy;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.rules.RuleBook;

/** A ledger and everyone's keys. By default: a path A, H1, H2, B, and a stranger. */
final class Market {
  static final int A = 0;
  static final int H1 = 1;
  static final int H2 = 2;
  static final int B = 3;
  static final int STRANGER = 4;

  static final int WINDOW = 6;
  static final long FEE = 1;
  static final long BOND = 500;
  static final long FUNDS = 1_000_000;
  static final long DEPOSIT = 10_000;
  static final Amounts STAKES = new Amounts(1200, 800);
  static final long TOTAL = 2000;
  static final long ARM_BY = 2;

  final CountingScheme scheme = new CountingScheme();
  final Directory directory = new Directory(scheme);
  final Genesis genesis;
  final Ledger ledger;
  final Hash network;
  private final long issued;

  Market() {
    this(params(30, WINDOW, Params.AS_MANY_AS_FIT));
  }

  Market(Params params) {
    this(params, Bet.BOOK.latest(), Bet.BOOK);
  }

  /** The middle channel's first side is the hop's right party. */
  Market(Params params, Edition edition, RuleBook rules) {
    this(
        params,
        edition,
        rules,
        Collections.nCopies(5, FUNDS),
        List.of(funded(A, H1, DEPOSIT), funded(H2, H1, DEPOSIT), funded(H2, B, DEPOSIT)));
  }

  /** The brief form that 0.4.0 sends, without the signature of the party at this position. */
  static Item brief(LeaseTerms terms, int hop, SignedLease complete, int position) {
    List<Signature> others = new ArrayList<>(complete.signatures());
    others.remove(position);
    return new Item.HandOff(terms, hop, new SignedLease(complete.version(), others), null);
  }

  Market(Params params, List<Long> balances, List<Genesis.Channel> channels) {
    this(params, Bet.BOOK.latest(), Bet.BOOK, balances, channels);
  }

  Market(
      Params params,
      Edition edition,
      RuleBook rules,
      List<Long> balances,
      List<Genesis.Channel> channels) {
    List<Genesis.Account> accounts =
        IntStream.range(0, balances.size())
            .mapToObj(
                i -> new Genesis.Account(key(i).publicKey(), profile("p" + i), balances.get(i)))
            .toList();
    genesis = new Genesis(Hash.ZERO, params, accounts, channels, edition);
    ledger = new Ledger(genesis, scheme, rules);
    network = ledger.network().id();
    directory.apply(ledger.snapshot(List.of()));
    issued =
        balances.stream().mapToLong(Long::longValue).sum()
            + channels.stream().mapToLong(channel -> channel.deposits().total()).sum();
  }

  static Params params(int blockCap, int window, int itemsPerTx) {
    return new Params(2000, blockCap, window, 86_400, itemsPerTx, FEE, BOND);
  }

  static Genesis.Channel funded(int first, int second, long each) {
    return new Genesis.Channel(first, second, new Amounts(each, each));
  }

  static Profile profile(String name) {
    return new Profile(name, "", Hash.ZERO, null);
  }

  Signer key(int account) {
    return scheme.signer(new Hash(1, 0, 0, account).encode());
  }

  // Documents.

  static ContractTerms contract(long maturity) {
    return new ContractTerms(A, B, "bet", Bet.number(maturity), Hash.ZERO);
  }

  static LeaseTerms lease(Hash contract, Amounts stakes, long nonce) {
    return new LeaseTerms(contract, List.of(A, H1, H2, B), List.of(0, 1, 2), stakes, ARM_BY, nonce);
  }

  static LeaseTerms lease(long nonce) {
    return lease(Hash.ZERO, STAKES, nonce);
  }

  /** Each hub has earned 3 cents so far, and earns no more. */
  SignedLease active(LeaseTerms terms, int number, long deadline) {
    LeaseVersion.Loan loan = new LeaseVersion.Loan(3 * Interest.FINE_PER_CENT, 0);
    return signed(
        terms,
        new LeaseVersion.Active(number, 0, deadline, Collections.nCopies(terms.hubs(), loan)));
  }

  SignedLease closed(LeaseTerms terms, long leftShare) {
    return signed(
        terms, new LeaseVersion.Closed(leftShare, 0, Collections.nCopies(terms.hubs(), 3L)));
  }

  SignedLease signed(LeaseTerms terms, LeaseVersion version) {
    Hash digest = version.digest(network, terms.address());
    return new SignedLease(
        version, terms.parties().stream().map(p -> key(p).sign(digest)).toList());
  }

  <D extends Cosigned.Document> Cosigned<D> cosigned(D body, int first, int second) {
    Hash digest = body.digest(network);
    return new Cosigned<>(body, key(first).sign(digest), key(second).sign(digest));
  }

  <D extends Cosigned.Document> Cosigned<D> onChannel(int id, D body) {
    return cosigned(body, channel(id).first(), channel(id).second());
  }

  Cosigned<ChannelVersion> version(int channel, long number, long base, long net) {
    return onChannel(
        channel, new ChannelVersion(channel, number, base, net, Amounts.NONE, Hash.ZERO));
  }

  /** A lease's proxy with 10 cents of reserve, as the only leaf of a tree. */
  static Item.Proven proxy(LeaseTerms terms) {
    return new Item.Proven(new Proxy(terms.address(), 10, 0), List.of());
  }

  /** The claim, by the hop's left party, on a version that has only this lease's proxy. */
  Item.ClaimChannel claimWithProxy(LeaseTerms terms, int hop) {
    int id = terms.channels().get(hop);
    Proxy proxy = proxy(terms).proxy();
    Amounts locks = proxy.locks(terms);
    Side left = channel(id).sideOf(terms.parties().get(hop));
    Amounts locked = Amounts.seenBy(left, locks.first(), locks.second());
    return new Item.ClaimChannel(
        id, onChannel(id, new ChannelVersion(id, 1, 0, 0, locked, proxy.leaf())));
  }

  Answer answer(LeaseTerms terms, SignedLease version, int... removers) {
    Hash digest = SignedLease.removalDigest(network, terms.address());
    return new Answer.OnLease(
        terms.address(),
        version,
        IntStream.of(removers).mapToObj(p -> key(p).sign(digest)).toList());
  }

  static Item.HandOff handOff(LeaseTerms terms, int hop, @Nullable SignedLease version) {
    return new Item.HandOff(terms, hop, version, null);
  }

  // Steps.

  Tx tx(int sender, long expiry, Item... items) {
    return Tx.sign(network, sender, key(sender), expiry, List.of(items));
  }

  /** Submits by way of both encodings, as a replica does. Null if it was taken. */
  @Nullable Refusal submit(Submission submission) {
    try {
      Checked checked = ledger.check(In.decode(submission.encode(), Submission::read));
      return ledger.offer(In.decode(checked.encode(), Checked::read));
    } catch (Refused refused) {
      return refused.code();
    }
  }

  @Nullable Refusal send(int sender, Item... items) {
    return submit(tx(sender, ledger.height() + 1000, items));
  }

  void queue(int sender, Item... items) {
    assertThat(send(sender, items)).isNull();
  }

  /** Queues items as a replica does that reads them from its log, unchecked. */
  void replay(int sender, Item... items) {
    Checked logged = new Checked.Items(sender, ledger.height() + 1000, List.of(items));
    assertThat(ledger.offer(In.decode(logged.encode(), Checked::read))).isNull();
  }

  /** Gets the items into the next block. */
  Block run(int sender, Item... items) {
    queue(sender, items);
    return blockOfOne();
  }

  Block run(Answer answer) {
    assertThat(submit(answer)).isNull();
    return blockOfOne();
  }

  /** Makes a block, and checks what must hold after every one. */
  Block block() {
    Block block = ledger.nextBlock();
    assertThat(block.transactions()).isLessThanOrEqualTo(genesis.params().blockCap());
    assertThat(In.decode(block.encode(), Block::read).equals(block)).isTrue();
    Totals totals = ledger.totals();
    assertThat(totals.sum()).isEqualTo(issued);
    long bonds =
        ledger.endingFirst(Integer.MAX_VALUE).stream()
            .filter(status -> !(status instanceof Status.Lease lease && lease.isBeingJudged()))
            .count();
    for (int id = 0; ledger.channel(id) != null; id++) {
      bonds += channel(id).unjudged();
    }
    assertThat(totals.bonded()).isEqualTo(bonds * genesis.params().bond());
    return block;
  }

  void until(long height) {
    while (ledger.height() < height) {
      block();
    }
  }

  void endWindows() {
    while (ledger.openWindows() > 0) {
      block();
    }
  }

  // Look-ups of what must exist.

  Status.Balance balance(int account) {
    return requireNonNull(ledger.balance(account));
  }

  /** What an account has gained since genesis, with its fees added back. */
  long gain(int account) {
    Status.Balance balance = balance(account);
    return balance.free() + balance.feesPaid() - genesis.accounts().get(account).balance();
  }

  Status.Channel channel(int id) {
    return requireNonNull(ledger.channel(id));
  }

  Status.Lease status(LeaseTerms terms) {
    return requireNonNull(ledger.lease(terms.address()));
  }

  static int count(Block block, Lane lane) {
    return block.byLane().get(lane.ordinal());
  }

  static List<byte[]> chunks(Image image) {
    List<byte[]> chunks = new ArrayList<>();
    image.write(chunks::add);
    return chunks;
  }

  private Block blockOfOne() {
    Block block = block();
    assertThat(block.transactions()).isEqualTo(1);
    return block;
  }
}
