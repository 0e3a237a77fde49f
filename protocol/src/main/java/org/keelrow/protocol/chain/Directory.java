package org.keelrow.protocol.chain;

import static java.util.Objects.requireNonNullElseGet;

import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Keyring;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.crypto.Verifier;
import org.keelrow.protocol.rules.Fixings;

/**
 * The ledger's public part: parties, channels and fixings. All parties of a process share one. One
 * thread applies each block's statuses before any party hears of that block; any thread may read.
 */
public final class Directory implements Keyring {
  private final Scheme scheme;
  private final Map<Integer, Status.Listing> listings = new ConcurrentHashMap<>();
  private final Map<String, Integer> byName = new ConcurrentHashMap<>();
  private final Map<Blob, Integer> byKey = new ConcurrentHashMap<>();
  private final Map<Integer, Verifier> verifiers = new ConcurrentHashMap<>();
  private final Map<Integer, Status.Channel> channels = new ConcurrentHashMap<>();

  /** For each account, its neighbours and the newest usable channel with each. */
  private final Map<Integer, NavigableMap<Integer, Integer>> links = new ConcurrentHashMap<>();

  /** The same, but only the neighbours that are hubs. */
  private final Map<Integer, NavigableMap<Integer, Integer>> hubLinks = new ConcurrentHashMap<>();

  private final AtomicLong lastRise = new AtomicLong();
  private final FixingBook fixings;

  /** The other usable channels of an account and a peer, for when the newest closes. */
  private final Map<List<Integer>, NavigableSet<Integer>> olderLinks = new HashMap<>();

  private final BlockTimes times = new BlockTimes();
  private volatile Status.Rules rules = new Status.Rules(Edition.FIRST, 0);
  private volatile int channelsMade;
  private volatile long newestChannelAt;
  private volatile List<Integer> byLane = List.of();

  /** By channel, for those that have any. */
  private final Map<Integer, Integer> unjudged = new ConcurrentHashMap<>();

  private final Set<Integer> justPaidAlone = ConcurrentHashMap.newKeySet();

  private final AtomicInteger unjudgedPots = new AtomicInteger();

  private final Set<Hash> claimed = ConcurrentHashMap.newKeySet();

  private final Set<Hash> withAWindow = ConcurrentHashMap.newKeySet();

  private final IntPredicate hosted;

  /** A directory of everything. */
  public Directory(Scheme scheme) {
    this(scheme, _ -> true, new FixingBook());
  }

  /**
   * A node's, which forgets others' channels while no lease can cross them, and indexes only the
   * fixings that it uses.
   */
  public Directory(Scheme scheme, IntPredicate hosted) {
    this(scheme, hosted, new FixingBook(true));
  }

  private Directory(Scheme scheme, IntPredicate hosted, FixingBook fixings) {
    this.fixings = fixings;
    this.scheme = scheme;
    this.hosted = hosted;
  }

  public void apply(Block block) {
    byLane = block.byLane();
    justPaidAlone.clear();
    for (Status status : block.statuses()) {
      if (status instanceof Status.Listing listing) {
        list(listing, block.height());
      }
    }
    for (Status status : block.statuses()) {
      if (status instanceof Status.Channel channel) {
        note(channel, block.height());
      } else if (status instanceof Status.Contract contract) {
        noteClaim(contract);
      } else if (status instanceof Status.Fixing fixing) {
        fixings.add(fixing);
      } else if (status instanceof Status.Rules adopted) {
        rules = adopted;
      } else if (status instanceof Status.Time time) {
        times.add(time);
      }
    }
    fixings.reach(block.height());
  }

  @Override
  public @Nullable Verifier keyOf(int account) {
    Verifier known = verifiers.get(account);
    if (known != null) {
      return known;
    }
    Status.Listing listing = listings.get(account);
    return listing == null
        ? null
        : verifiers.computeIfAbsent(account, _ -> scheme.verifier(listing.key()));
  }

  public Status.@Nullable Listing listing(int account) {
    return listings.get(account);
  }

  /** Accounts are numbered from 0 up to this, without gaps. */
  public int accounts() {
    return listings.size();
  }

  public @Nullable Integer accountNamed(String name) {
    return byName.get(name);
  }

  public @Nullable Integer accountWithKey(Blob key) {
    return byKey.get(key);
  }

  public Profile.@Nullable Offer offer(int account) {
    Status.Listing listing = listings.get(account);
    return listing == null ? null : listing.profile().offer();
  }

  /**
   * When any hub last raised its rate, or began to lend; 0 if none has. Edition 1 does not list
   * that, so there it is the last time that this process saw.
   */
  public long lastRateRise() {
    return lastRise.get();
  }

  public Status.@Nullable Channel channel(int id) {
    return channels.get(id);
  }

  /** Whether a channel that has been read here may be unknown to a party at this height. */
  public boolean hasAChannelNewerThan(long height) {
    return newestChannelAt > height;
  }

  /** An account's neighbours, each with the id of the newest usable channel to it. */
  public NavigableMap<Integer, Integer> neighbours(int account) {
    return links.getOrDefault(account, Collections.emptyNavigableMap());
  }

  /** Those of {@link #neighbours} that are or have been hubs. */
  public NavigableMap<Integer, Integer> hubNeighbours(int account) {
    return hubLinks.getOrDefault(account, Collections.emptyNavigableMap());
  }

  public void noteClaim(Status.Contract contract) {
    if (contract.window() != null) {
      withAWindow.add(contract.address());
    }
    if (contract.thawed()) {
      claimed.remove(contract.address());
    } else {
      claimed.add(contract.address());
    }
    // Last, so that another thread never finds a contract that is freezing in neither set.
    if (contract.window() == null) {
      withAWindow.remove(contract.address());
    }
  }

  /** Whether a claim's or a notice's window is open on a contract of the process's parties. */
  public boolean hasAWindow(Hash contract) {
    return withAWindow.contains(contract);
  }

  /** Whether a contract of one of the process's parties has been claimed, and not thawed. */
  public boolean isClaimed(Hash contract) {
    return claimed.contains(contract);
  }

  public Status.Rules rules() {
    return rules;
  }

  public Edition edition() {
    return rules.edition();
  }

  public BlockTimes times() {
    return times;
  }

  /** What the ledger would now burn for an item, if that is more than the fee. */
  public long priceOf(Item item, Params params) {
    return Prices.of(item, params, this, channelsMade);
  }

  /** The fixings by which to weigh a deal, which know when each date begins. */
  public Fixings datedFixings(int blockMs) {
    return new DatedFixings(fixings, times, blockMs);
  }

  public FixingBook fixings() {
    return fixings;
  }

  private void list(Status.Listing listing, long height) {
    int account = listing.account();
    Status.Listing before = listings.get(account);
    if (listing.roseAt() > 0) {
      lastRise.accumulateAndGet(listing.roseAt(), Math::max);
    } else if (before != null && listing.profile().isDearerThan(before.profile())) {
      lastRise.accumulateAndGet(height, Math::max);
    }
    listings.put(account, listing);
    byName.put(listing.profile().name(), account);
    byKey.put(listing.key(), account);
    if (listing.profile().offer() != null) {
      neighbours(account).forEach((peer, channel) -> of(hubLinks, peer).put(account, channel));
    }
  }

  /** Whether the last block ended a lone withdrawal, which its parties have yet to square. */
  public boolean wasJustPaidAlone(int channel) {
    return justPaidAlone.contains(channel);
  }

  private void note(Status.Channel channel, long height) {
    if (channel.id() >= channelsMade) {
      newestChannelAt = height;
      channelsMade = channel.id() + 1;
    }
    Integer before =
        channel.unjudged() == 0
            ? unjudged.remove(channel.id())
            : unjudged.put(channel.id(), channel.unjudged());
    unjudgedPots.addAndGet(channel.unjudged() - (before == null ? 0 : before));
    if ((channel.holds() > 0 && channel.isUsable())
        || hosted.test(channel.first())
        || hosted.test(channel.second())) {
      if (channels.put(channel.id(), channel) instanceof Status.Channel was
          && was.lone().window() != null
          && channel.lone().window() == null) {
        justPaidAlone.add(channel.id());
      }
    } else if (channels.remove(channel.id()) == null) {
      return;
    }
    link(channel.first(), channel);
    link(channel.second(), channel);
  }

  private void link(int account, Status.Channel channel) {
    int peer = channel.peerOf(account);
    List<Integer> pair = List.of(account, peer);
    NavigableSet<Integer> usable = requireNonNullElseGet(olderLinks.remove(pair), TreeSet::new);
    Integer before = neighbours(account).get(peer);
    if (before != null) {
      usable.add(before);
    }
    if (channel.isUsable() && channels.containsKey(channel.id())) {
      usable.add(channel.id());
    } else {
      usable.remove(channel.id());
    }
    Integer newest = usable.pollLast();
    if (!usable.isEmpty()) {
      olderLinks.put(pair, usable);
    }
    if (newest == null) {
      of(links, account).remove(peer);
      of(hubLinks, account).remove(peer);
      return;
    }
    of(links, account).put(peer, newest);
    if (offer(peer) != null || hubNeighbours(account).containsKey(peer)) {
      of(hubLinks, account).put(peer, newest);
    }
  }

  private static NavigableMap<Integer, Integer> of(
      Map<Integer, NavigableMap<Integer, Integer>> index, int account) {
    return index.computeIfAbsent(account, _ -> new ConcurrentSkipListMap<>());
  }

  /** How many pots of fast hand-offs the whole ledger has yet to judge. */
  public int unjudgedPots() {
    return unjudgedPots.get();
  }

  public int channelsWithUnjudgedPots() {
    return unjudged.size();
  }

  /** How many transactions of hand-offs the latest block had. */
  public int handOffPlaces() {
    return placesOf(Lane.HAND_OFFS);
  }

  /** Whether hand-offs took all the room that they could in the latest block. */
  public boolean leavesHandOffsWaiting(Params params) {
    int floor = Lane.floor(params);
    return handOffPlaces() > floor
        && placesOf(Lane.CLAIMS) <= floor
        && placesOf(Lane.REST) <= floor
        && byLane.stream().mapToInt(Integer::intValue).sum() >= params.blockCap();
  }

  private int placesOf(Lane lane) {
    List<Integer> latest = byLane;
    return latest.isEmpty() ? 0 : latest.get(lane.ordinal());
  }
}
