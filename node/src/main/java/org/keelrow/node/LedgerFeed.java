package org.keelrow.node;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.ledger.client.Bookmark;
import org.keelrow.ledger.client.Follower;
import org.keelrow.ledger.client.Following;
import org.keelrow.ledger.client.LedgerClient;
import org.keelrow.ledger.client.Sighting;
import org.keelrow.ledger.client.ViewClock;
import org.keelrow.ledger.seen.SeenBlocks;
import org.keelrow.net.Fingerprint;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.Directory;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Posting;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.engine.Sentry;
import org.keelrow.protocol.party.Setup;
import org.keelrow.protocol.store.Store;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows the ledger for the whole node: keeps the directory, starts a party for each of the node's
 * keys once the ledger lists it, and gives each party the statuses that concern it.
 */
final class LedgerFeed implements Follower {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerFeed.class);

  private final Fingerprint self;
  private final Directory directory;
  private final List<Shard> shards;
  private final Sentry sentry;
  private final Consumer<Block> beforeParties;
  private final Bookmarks bookmarks;
  private final SeenBlocks seenBlocks;
  private final MissedPostings postings;
  private final BiFunction<Integer, Signer, Setup> setups;
  private final Map<Integer, Shard> hosted;

  /** Each once for every account whose listing names it. */
  private final Multiset<Fingerprint> listedNodes = ConcurrentHashMultiset.create();

  private final CompletableFuture<Following> following = new CompletableFuture<>();
  private final CompletableFuture<Void> loaded = new CompletableFuture<>();
  private volatile long height;
  private volatile boolean hasBlockInHand;
  private volatile long currentAsOfNanos = ViewClock.now();

  // Used by the follower's thread only, once it has started.
  private final Map<Blob, Signer> unhosted;
  private final Set<Integer> followed;
  private final StartingSnapshot first;
  private final Placement placement;

  /**
   * The first snapshot, if the node made it as a standby. Parties get it only once it is current,
   * since the other copy may have saved what it did about later blocks. The directory has it
   * already.
   */
  private @Nullable LatestStatuses inherited;

  /**
   * @param hosted gets the shard of each party once it is loaded
   * @param followed gets the accounts whose statuses the ledger sends
   */
  LedgerFeed(
      Fingerprint self,
      Directory directory,
      List<Shard> shards,
      Map<Integer, Shard> hosted,
      Set<Integer> followed,
      Store store,
      Sentry sentry,
      Consumer<Block> beforeParties,
      Bookmarks bookmarks,
      SeenBlocks seenBlocks,
      MissedPostings postings,
      Map<Blob, Signer> signers,
      BiFunction<Integer, Signer, Setup> setups) {
    this.self = self;
    this.directory = directory;
    this.shards = shards;
    this.placement = new Placement(shards.size());
    this.hosted = hosted;
    this.followed = followed;
    this.first = new StartingSnapshot(store, directory, followed::contains);
    this.sentry = sentry;
    this.beforeParties = beforeParties;
    this.bookmarks = bookmarks;
    this.seenBlocks = seenBlocks;
    this.postings = postings;
    this.unhosted = new HashMap<>(signers);
    this.setups = setups;
  }

  /** Returns a future that is done once the parties are loaded and their view is current. */
  CompletableFuture<Void> start(LedgerClient ledger, @Nullable Block snapshot) {
    currentAsOfNanos = ViewClock.now();
    inherited = snapshot == null ? null : new LatestStatuses(snapshot, _ -> true);
    List<Integer> accounts = List.copyOf(followed);
    following.complete(
        snapshot == null
            ? ledger.follow(accounts, this)
            : ledger.followAfter(snapshot.height(), accounts, this));
    return loaded;
  }

  /**
   * Before it starts. Notes the founders whose keys the node has, and returns all that it follows.
   */
  Set<Integer> followFounders(Genesis genesis) {
    for (int account = 0; account < genesis.accounts().size(); account++) {
      if (unhosted.containsKey(genesis.accounts().get(account).key())) {
        followed.add(account);
      }
    }
    return followed;
  }

  /** Whether any account's listing names this node. */
  boolean isListed(Fingerprint node) {
    return listedNodes.contains(node);
  }

  /** For a block that the node gets as a standby, before the feed starts. */
  void onDirectory(Block block) {
    for (Status status : block.statuses()) {
      if (status instanceof Status.Listing listing && unhosted.containsKey(listing.key())) {
        followed.add(listing.account());
      }
    }
    toDirectory(block);
  }

  /** Whether it waits for the node's parties, and not for the ledger. */
  boolean hasBlockInHand() {
    return hasBlockInHand;
  }

  long height() {
    return height;
  }

  Duration lag() {
    return Duration.ofNanos(ViewClock.now() - currentAsOfNanos);
  }

  @Override
  public @Nullable Bookmark earlierBookmark() {
    return bookmarks.latest();
  }

  @Override
  public void onBookmark(Bookmark bookmark) {
    bookmarks.keep(bookmark);
  }

  @Override
  public void onSighting(Sighting seen) {
    seenBlocks.note(seen);
  }

  @Override
  public boolean takeEarly(long at, List<Status> statuses) {
    boolean takes = inherited == null && !loaded.isDone();
    if (takes) {
      first.add(at, statuses);
    }
    return takes;
  }

  @Override
  public void onBlock(Block arrived) {
    if (inherited != null && !arrived.snapshot()) {
      inherited.add(arrived);
      toDirectory(arrived);
      return;
    }
    inherited = null;
    Block block = loaded.isDone() ? arrived : first.endingWith(arrived);
    sentry.onBlock(block, followed::contains);
    toDirectory(block);
    toParties(block);
  }

  private void toDirectory(Block block) {
    beforeParties.accept(block);
    noteNodes(block);
    directory.apply(block);
  }

  private void toParties(Block block) {
    Map<Integer, Setup> loading = new HashMap<>();
    List<Integer> toFollow = new ArrayList<>();
    for (Status status : block.statuses()) {
      if (status instanceof Status.Listing listing) {
        if (!unhosted.containsKey(listing.key()) || !isForThisNode(listing.profile())) {
          continue;
        }
        int account = listing.account();
        if (block.snapshot() && followed.contains(account)) {
          Signer signer = Objects.requireNonNull(unhosted.remove(listing.key()));
          loading.put(account, setups.apply(account, signer));
        } else {
          toFollow.add(account); // A party must begin with a snapshot of its own statuses.
        }
      }
    }
    Map<Shard, List<Setup>> starting = place(loading);
    giveToShards(block, starting);
    starting.forEach((shard, list) -> list.forEach(setup -> hosted.put(setup.account(), shard)));
    height = block.height();

    if (followed.addAll(toFollow)) {
      following.join().add(toFollow);
    }
  }

  @Override
  public void onCurrent(long asOfNanos) {
    if (inherited != null) {
      Block block = first.endingWith(inherited.snapshot());
      inherited = null;
      sentry.onBlock(block, followed::contains);
      toParties(block);
    }
    // The start must not end here, or those parts would be lost. This is said again soon.
    if (first.isMidBlock()) {
      return;
    }
    currentAsOfNanos = asOfNanos;
    shards.forEach(shard -> shard.onCurrent(asOfNanos));
    if (loaded.complete(null) && !unhosted.isEmpty()) {
      LOG.info("{} of the node's keys wait for the ledger to list them here", unhosted.size());
    }
  }

  private Map<Shard, List<Setup>> place(Map<Integer, Setup> parties) {
    Map<Shard, List<Setup>> byShard = new HashMap<>();
    placement
        .place(Maps.toMap(parties.keySet(), this::centsInChannels))
        .forEach(
            (account, shard) ->
                byShard
                    .computeIfAbsent(shards.get(shard), _ -> new ArrayList<>())
                    .add(Objects.requireNonNull(parties.get(account))));
    return byShard;
  }

  private long centsInChannels(int account) {
    return directory.neighbours(account).values().stream()
        .map(directory::channel)
        .mapToLong(channel -> channel == null ? 0 : channel.holds())
        .sum();
  }

  /** Comes before the directory takes the block, since it compares the listings. */
  private void noteNodes(Block block) {
    Map<Integer, Status.Listing> latest = new HashMap<>();
    for (Status status : block.statuses()) {
      if (status instanceof Status.Listing listing) {
        latest.put(listing.account(), listing);
      }
    }
    latest.forEach(
        (account, listing) -> {
          listedNodes.add(nodeOf(listing));
          Status.Listing before = directory.listing(account);
          if (before != null) {
            listedNodes.remove(nodeOf(before));
          }
        });
  }

  private static Fingerprint nodeOf(Status.Listing listing) {
    return Fingerprint.of(listing.profile().node().encode());
  }

  /** Two nodes with one key would each sign from records that the other never sees. */
  static boolean isFor(Fingerprint node, Profile profile) {
    return profile.address().isEmpty() || node.matches(profile.node().encode());
  }

  private boolean isForThisNode(Profile profile) {
    if (isFor(self, profile)) {
      return true;
    }
    LOG.warn("Not hosting {}: the ledger lists it at a node of another identity", profile.name());
    return false;
  }

  /** Waits for the shards, so the directory is never more than one block ahead of a party. */
  private void giveToShards(Block block, Map<Shard, List<Setup>> starting) {
    Map<Integer, List<Status>> byAccount = new HashMap<>();
    for (Status status : block.statuses()) {
      for (int account : status.accounts()) {
        if (followed.contains(account)) {
          byAccount.computeIfAbsent(account, _ -> new ArrayList<>()).add(status);
        }
      }
    }
    boolean hasFixings = block.statuses().stream().anyMatch(Status.Fixing.class::isInstance);
    List<Setup> loading = starting.values().stream().flatMap(List::stream).toList();
    Stream.concat(hosted.keySet().stream(), loading.stream().map(Setup::account))
        .filter(account -> hasFixings || byAccount.containsKey(account))
        .findFirst()
        .ifPresent(bookmarks::save);
    try {
      Map<Integer, List<Posting>> missed =
          block.snapshot() ? postings.of(hosted.keySet(), height, loading) : Map.of();
      hasBlockInHand = true;
      CompletableFuture.allOf(
              shards.stream()
                  .map(
                      s ->
                          s.onBlock(
                              block.height(),
                              byAccount,
                              missed,
                              starting.getOrDefault(s, List.of())))
                  .toArray(CompletableFuture[]::new))
          .get();
    } catch (InterruptedException stopping) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    } finally {
      hasBlockInHand = false;
    }
  }
}
