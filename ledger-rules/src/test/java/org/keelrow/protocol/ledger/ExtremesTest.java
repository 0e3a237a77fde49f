package org.keelrow.protocol.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.A;
import static org.keelrow.protocol.ledger.Market.B;
import static org.keelrow.protocol.ledger.Market.H1;
import static org.keelrow.protocol.ledger.Market.H2;
import static org.keelrow.protocol.ledger.Market.STRANGER;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Issuer;
import org.keelrow.protocol.chain.IssuerBook;
import org.keelrow.protocol.chain.IssuerOrder;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Writable;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Thaw;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.store.Alarm;

/**
 * Whatever members choose, all that the ledger then sends or stores can be read. One story has
 * every kind of item and answer, and is run again with each value of each at its extremes.
 */
class ExtremesTest {
  private static final int EDITION_OF_090 = 5;
  private static final List<Integer> EVERYONE = IntStream.range(0, 6).boxed().toList();
  private static final Signature ANY = new Signature(new byte[64]);

  /** What is sent, if anything. A step with nothing waits until all windows have ended. */
  private record Step(@Nullable Submission sent) {}

  private static final Step WAIT = new Step(null);

  @ParameterizedTest
  @ValueSource(ints = {EDITION_OF_090, Edition.LATEST})
  void allThatTheLedgerTakesCanBeReadByThoseItReaches(int edition) {
    List<Step> usual = story(market(edition));
    assertThat(refusalsIn(usual, edition)).isEmpty();
    for (int i = 0; i < usual.size(); i++) {
      if (usual.get(i).sent() instanceof Submission sent) {
        for (Submission extreme : Extremes.of(sent)) {
          List<Step> changed = new ArrayList<>(usual);
          changed.set(i, new Step(extreme));
          try {
            var _ = refusalsIn(changed, edition);
          } catch (RuntimeException | AssertionError e) {
            throw new AssertionError("after " + extreme, e);
          }
        }
      }
    }
  }

  @Test
  void theStoryHasEveryKindOfItemAndAnswer() {
    Stream<Class<?>> sent =
        story(market(Edition.LATEST)).stream()
            .flatMap(step -> Stream.ofNullable(step.sent()))
            .map(one -> one instanceof Tx tx ? tx.items().getFirst().getClass() : one.getClass());

    assertThat(sent).containsAll(kindsOf(Item.class)).containsAll(kindsOf(Answer.class));
  }

  private static List<Class<?>> kindsOf(Class<?> type) {
    return type.isSealed()
        ? Arrays.stream(type.getPermittedSubclasses())
            .flatMap(one -> kindsOf(one).stream())
            .toList()
        : List.of(type);
  }

  private static List<Step> story(Market m) {
    ContractTerms contract = Market.contract(5);
    List<LeaseTerms> leases =
        IntStream.range(0, 4)
            .mapToObj(nonce -> Market.lease(contract.address(), Market.STAKES, nonce))
            .toList();
    LeaseTerms claimed = leases.get(0);
    LeaseTerms full = leases.get(1);
    LeaseTerms fast = leases.get(2);
    LeaseTerms noticed = leases.get(3);
    var due = new Item.Notice.Due(1, List.of(Hash.ZERO));
    var offer = new Profile("p1", "host:1", Hash.ZERO, new Profile.Offer(5, 1, 100));
    Item.ClaimChannel withProxy = m.claimWithProxy(claimed, 1);
    return List.of(
        by(A, new Item.ClaimContract(contract, version(contract, full, 1))),
        new Step(new Answer.OnContract(version(contract, full, 2))),
        WAIT,
        by(A, new Item.ThawContract(signed(new Thaw(contract.address(), 1, 3, 1000)))),
        by(A, new Item.ContractNotice(contract, version(contract, full, 4), 5, due)),
        by(A, new Item.Register(m.key(5).publicKey(), Market.profile("p5"), ANY, 10)),
        by(H1, new Item.Publish(1, offer)),
        by(STRANGER, new Item.PostFixing("index", 1, 1, 7, "USD", false)),
        by(A, new Item.Transfer(0, B, 5, "rent")),
        by(A, new Item.Redeem(1, STRANGER, 50, "cash")),
        by(A, new Item.Redeem(2, STRANGER, 50, "more")),
        by(B, new Item.Endorse(0, IssuerOrder.issue(STRANGER, A, 9, "IN"))),
        by(B, new Item.Endorse(1, IssuerOrder.redeem(STRANGER, A, 2, 50, "OUT"))),
        by(
            B,
            new Item.Endorse(
                2, new IssuerOrder(IssuerOrder.Action.RETURN, STRANGER, A, 3, 0, "no"))),
        by(A, new Item.OpenChannel(B, 1, 100)),
        by(A, new Item.Deposit(0, Market.DEPOSIT + 5)),
        by(A, new Item.Withdraw(signed(new Withdrawal(0, Side.FIRST, 5, 0, 1000)))),
        by(A, new Item.ClaimLease(claimed, term(1))),
        new Step(m.answer(claimed, term(2))),
        by(A, Market.handOff(full, 0, term(1))),
        by(A, new Item.FastHandOff(fast, 0)),
        by(A, new Item.ClaimPot(fast.address(), term(1))),
        by(
            A,
            new Item.ShortHandOff(
                contract.address(), List.of(0, 1, 2), 0, Market.STAKES, Market.ARM_BY, 5)),
        by(A, new Item.LeaseNotice(noticed, 0, due)),
        new Step(m.answer(noticed, term(1))),
        WAIT,
        by(A, new Item.CollectPot(full.address())),
        by(A, new Item.ReleasePot(signed(new Release(fast.address(), 5, 1000)))),
        by(A, new Item.ClaimLease(claimed, m.closed(claimed, 5))),
        by(H1, new Item.WithdrawAlone(1, 0, 5, withProxy.version())),
        by(H1, new Item.ProveProxy(1, Market.proxy(claimed), 1)),
        WAIT,
        by(H1, withProxy),
        by(A, new Item.ClaimChannel(0, m.version(0, 1, 0, 5))),
        new Step(new Answer.OnChannel(m.version(0, 2, 1, 9))),
        WAIT,
        by(H2, new Item.PayProxy(1, Market.proxy(claimed))));
  }

  private static Step by(int sender, Item item) {
    return new Step(new Tx(sender, 1000, List.of(item), ANY));
  }

  private static <D extends Cosigned.Document> Cosigned<D> signed(D body) {
    return new Cosigned<>(body, ANY, ANY);
  }

  private static Cosigned<ContractVersion> version(
      ContractTerms contract, LeaseTerms lease, long number) {
    return signed(
        new ContractVersion(
            contract.address(), number, number - 1, lease.address(), false, 5, Bet.number(5)));
  }

  private static SignedLease term(int number) {
    var loans = Collections.nCopies(2, new LeaseVersion.Loan(1, 1));
    return new SignedLease(
        new LeaseVersion.Active(number, 0, 1000, loans, true),
        Collections.nCopies(4, ANY),
        Collections.nCopies(2, new Mandate(0, LeaseVersion.MAX_HEIGHT)));
  }

  private static Market market(int edition) {
    var m =
        new Market(
            new Params(2000, 30, Market.WINDOW, 86_400, Params.AS_MANY_AS_FIT, 1, 500),
            new Edition(edition, List.of(), List.of(new Issuer(STRANGER, 1, List.of(B)))),
            Bet.BOOK);
    m.scheme.acceptsAll = true;
    return m;
  }

  private static List<String> refusalsIn(List<Step> story, int edition) {
    Market m = market(edition);
    List<String> refusals = new ArrayList<>();
    for (Step step : story) {
      Submission sent = step.sent();
      if (sent != null && m.submit(sent) instanceof Refusal why) {
        refusals.add(why + " " + sent);
      }
      Block block;
      do {
        block = m.ledger.nextBlock();
        requireReadable(m, block);
      } while (sent == null && m.ledger.openWindows() > 0);
      if (sent != null && block.transactions() == 0) {
        refusals.add("no block took " + sent);
      }
      if (sent == null || step.equals(story.getLast())) {
        requireReadable(m);
      }
    }
    return refusals;
  }

  private static void requireReadable(Market m, Block block) {
    m.directory.apply(readBack(block, Block::read));
    for (Alarm alarm : Alarm.allOf(block.statuses())) {
      assertThat(In.decode(alarm.encode(), Alarm::read)).isPresent();
      assertThat(In.decode(alarm.encode(), ExtremesTest::rankAsAKeeperOf090Reads))
          .isLessThanOrEqualTo(alarm.shown().rank());
    }
    Postings.in(block, m.ledger::inClosedChannels)
        .values()
        .forEach(posting -> readBack(posting, Posting::read));
  }

  private static void requireReadable(Market m) {
    new Directory(m.scheme).apply(readBack(m.ledger.snapshot(EVERYONE), Block::read));
    readBack(m.ledger.issuerBook(B, "IN"), IssuerBook::read);
    Ledger restarted =
        Ledger.read(m.genesis, m.scheme, Bet.BOOK, Market.chunks(m.ledger.image()).iterator());
    assertThat(restarted.totals()).isEqualTo(m.ledger.totals());
  }

  private static <T extends Writable> T readBack(T value, Function<In, T> reader) {
    T read = In.decode(value.encode(), reader);
    assertThat(read).isEqualTo(value);
    return read;
  }

  /** Never change this reader: such a keeper may be all that defends a member. */
  private static long rankAsAKeeperOf090Reads(In in) {
    assertThat(Blob.read(in, 252).size()).isPositive();
    in.list(1024, In::id);
    long rank = in.upTo(1L << 62);
    in.id();
    in.upTo(1L << 62);
    return rank;
  }
}
