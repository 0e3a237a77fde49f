package org.keelrow.protocol.ledger;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.keelrow.protocol.ledger.Market.WINDOW;
import static org.keelrow.protocol.ledger.Market.count;
import static org.keelrow.protocol.ledger.Market.funded;
import static org.keelrow.protocol.ledger.Market.handOff;
import static org.keelrow.protocol.ledger.Market.params;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Edition;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.SignedLease;

/** Promise 7, against parties that dispute with themselves and withhold every answer. */
class WindowBudgetTest {
  private static final long MOST = 1L << 62;
  private static final int PARTIES = LeaseTerms.MAX_HUBS + 2;
  private static final int SPARE_CHANNELS = 400;

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 1", "30, 1", "5, 7", "5, 20", "1, 16384", "4, 16384"})
  void theLargestAnswersAllFitTheLastBlock(int blockCap, int itemsPerTx) {
    for (Edition edition : List.of(Edition.FIRST, Bet.BOOK.latest())) {
      answerInTheLastBlock(blockCap, itemsPerTx, edition);
    }
  }

  private static void answerInTheLastBlock(int blockCap, int itemsPerTx, Edition edition) {
    Market m = chain(blockCap, itemsPerTx, edition);
    Random random = new Random(blockCap + itemsPerTx);
    Map<Long, List<Answer>> withheld = new HashMap<>();
    int fullest = 0;
    for (int round = 0; round < 5 * WINDOW; round++) {
      dispute(m, random, round);
      List<Answer> due = withheld.getOrDefault(m.ledger.height() + 1, List.of());
      due.forEach(answer -> assertThat(m.submit(answer)).isNull());
      Block block = m.block();
      due.forEach(answer -> assertThat(isShown(m, answer)).isTrue());
      int places = count(block, Lane.LAST_ANSWERS);
      assertThat(due.size()).isLessThanOrEqualTo(places * itemsPerTx);
      assertThat(due.stream().mapToInt(answer -> answer.encode().length).sum())
          .isLessThanOrEqualTo(places * Params.MAX_TX_BYTES);
      fullest = Math.max(fullest, places);
      for (Status status : block.statuses()) {
        withhold(m, status, random, withheld);
      }
    }
    assertThat(fullest).isEqualTo(blockCap);
  }

  @Test
  void briefHandOffsFillEveryPlaceAndLeaveRoomForOtherWindows() {
    Market m = chain(4, Params.AS_MANY_AS_FIT, Edition.FIRST);
    for (int from = 0; from < 6000; from += 400) {
      queue(
          m,
          IntStream.range(from, from + 400)
              .mapToObj(i -> path(6, i))
              .<Item>map(terms -> Market.brief(terms, 0, m.active(terms, 1, 9999), 0))
              .toList());
      while (m.ledger.waiting(Lane.HAND_OFFS) > 4) {
        int used = count(m.block(), Lane.HAND_OFFS);
        assertThat(used == 4 || m.ledger.height() > WINDOW)
            .as("full, until later ends run out")
            .isTrue();
      }
    }
    assertThat(m.ledger.endingFirst(8000))
        .map(status -> requireNonNull(((Status.Lease) status).window()))
        .map(window -> window.end() - window.opened())
        .contains(2L * WINDOW)
        .allMatch(length -> length >= WINDOW && length <= 2 * WINDOW);

    m.queue(0, new Item.ClaimChannel(PARTIES, null));
    m.until(m.ledger.height() + WINDOW);
    Status.Window claim = requireNonNull(m.channel(PARTIES).window());
    assertThat(claim.end() - claim.opened()).isEqualTo(WINDOW);
  }

  @Test
  void aBlockOpensFewClaimsThatShowNothingAndStillOneForEachPlace() {
    Market m = chain(30, Params.AS_MANY_AS_FIT);
    queue(
        m,
        IntStream.range(0, 2500)
            .<Item>mapToObj(i -> new Item.ClaimLease(path(1, i), null))
            .toList());
    LeaseTerms torn = path(1, 9999);
    m.queue(1, new Item.ClaimLease(torn, null));
    m.block();
    assertThat(m.ledger.openWindows()).isBetween(1000, 1002);
    assertThat(m.status(torn).window()).isNotNull();
    m.until(3);
    assertThat(m.ledger.openWindows()).isEqualTo(2501);
  }

  @Test
  void placesThatTheBudgetDeniesGoToOthersAndClaimsKeepAFloorOfIt() {
    Market m = chain(30, Params.AS_MANY_AS_FIT);
    queue(
        m,
        IntStream.range(0, 2000)
            .mapToObj(i -> path(1, i))
            .<Item>map(terms -> handOff(terms, 0, m.active(terms, 1, 99)))
            .toList());
    for (int i = 0; i < 40; i++) {
      m.queue(1, new Item.Transfer(i, 0, 1));
      m.queue(1, new Item.ClaimChannel(PARTIES + i, null));
    }
    Block block = m.block();
    assertThat(block.transactions()).isEqualTo(30);
    assertThat(count(block, Lane.CLAIMS)).isPositive();
    assertThat(count(block, Lane.REST)).isGreaterThan(1);
  }

  private static Market chain(int blockCap, int itemsPerTx) {
    return chain(blockCap, itemsPerTx, Bet.BOOK.latest());
  }

  private static Market chain(int blockCap, int itemsPerTx, Edition edition) {
    List<Genesis.Channel> channels = new ArrayList<>();
    IntStream.range(1, PARTIES).forEach(i -> channels.add(funded(i - 1, i, 1L << 45)));
    channels.addAll(Collections.nCopies(SPARE_CHANNELS, funded(0, 1, 1)));
    return new Market(
        params(blockCap, WINDOW, itemsPerTx),
        edition,
        Bet.BOOK,
        Collections.nCopies(PARTIES, 1L << 40),
        channels);
  }

  private static LeaseTerms path(int hubs, long nonce) {
    return new LeaseTerms(
        Hash.ZERO,
        IntStream.range(0, hubs + 2).boxed().toList(),
        IntStream.range(0, hubs + 1).boxed().toList(),
        new Amounts(1L << 30, 0),
        0,
        nonce);
  }

  private static void queue(Market m, List<Item> items) {
    Tx.pack(m.ledger.network(), 0, m.key(0), 9999, items)
        .forEach(tx -> assertThat(m.submit(tx)).isNull());
  }

  /** Offers more disputes of every kind than a block can open. */
  private static void dispute(Market m, Random random, int round) {
    Params params = m.genesis.params();
    List<List<Item>> kinds = Stream.<List<Item>>generate(ArrayList::new).limit(5).toList();
    for (int i = 0; i < 3 * params.blockCap() * Math.min(params.itemsPerTx(), 20); i++) {
      long nonce = round * 10_000L + i;
      LeaseTerms terms = path(1 + random.nextInt(LeaseTerms.MAX_HUBS), nonce);
      int kind = random.nextInt(kinds.size());
      kinds
          .get(kind)
          .add(
              switch (kind) {
                case 0 -> Market.brief(terms, 0, m.active(terms, 1, 9999), 0);
                case 1 -> handOff(terms, 0, m.active(terms, 1, 9999));
                case 2 -> new Item.ClaimLease(terms, null);
                case 3 ->
                    new Item.ClaimContract(
                        new ContractTerms(0, 1, "bet", Bet.number(nonce), Hash.ZERO), null);
                default ->
                    new Item.ClaimChannel(PARTIES + random.nextInt(SPARE_CHANNELS - 1), null);
              });
    }
    kinds.forEach(
        items -> Tx.pack(m.ledger.network(), 0, m.key(0), round + 3, items).forEach(m::submit));
  }

  /** Prepares the largest answer to a window that has just opened. */
  private static void withhold(
      Market m, Status status, Random random, Map<Long, List<Answer>> byEnd) {
    Status.Window window =
        switch (status) {
          case Status.Channel channel -> channel.window();
          case Status.Contract contract -> contract.window();
          case Status.Lease lease -> lease.window();
          default -> null;
        };
    if (window != null && window.opened() == m.ledger.height()) {
      byEnd.computeIfAbsent(window.end(), _ -> new ArrayList<>()).add(largest(m, status, random));
    }
  }

  private static Answer largest(Market m, Status status, Random random) {
    long cents = In.MAX_CENTS;
    if (status instanceof Status.Channel channel) {
      return new Answer.OnChannel(
          m.cosigned(
              new ChannelVersion(
                  channel.id(), MOST, MOST, cents, new Amounts(cents, cents), Hash.ZERO),
              0,
              1));
    }
    if (status instanceof Status.Contract contract) {
      Blob state = new Blob(new byte[ContractVersion.MAX_STATE]);
      return new Answer.OnContract(
          m.cosigned(
              new ContractVersion(contract.address(), MOST, MOST, Hash.ZERO, true, cents, state),
              0,
              1));
    }
    Status.Lease lease = (Status.Lease) status;
    int hubs = lease.accounts().size() - 2;
    LeaseVersion.Loan loan = new LeaseVersion.Loan(MOST / 2, Interest.MAX_RATE_PPM);
    boolean closed = random.nextInt(4) > 0;
    LeaseVersion version =
        closed
            ? new LeaseVersion.Closed(1L << 30, MOST, Collections.nCopies(hubs, cents))
            : new LeaseVersion.Active(
                Integer.MAX_VALUE, MOST, MOST, Collections.nCopies(hubs, loan));
    Hash digest = version.digest(m.network, lease.address());
    Signature removal = m.key(0).sign(SignedLease.removalDigest(m.network, lease.address()));
    return new Answer.OnLease(
        lease.address(),
        new SignedLease(
            version, lease.accounts().stream().map(p -> m.key(p).sign(digest)).toList()),
        closed ? List.of(removal) : List.of());
  }

  private static boolean isShown(Market m, Answer answer) {
    return switch (answer) {
      case Answer.OnChannel on ->
          on.version().equals(m.ledger.signedChannel(on.version().body().channel()));
      case Answer.OnContract on ->
          on.version().equals(m.ledger.signedContract(on.version().body().contract()));
      case Answer.OnLease on -> on.version().equals(m.ledger.signedLease(on.lease()));
    };
  }
}
