package org.keelrow.node.api.books;

import java.time.LocalDate;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.keelrow.api.v1.BlockFullness;
import org.keelrow.api.v1.DirectoryPage;
import org.keelrow.api.v1.DirectoryQuery;
import org.keelrow.api.v1.FixingPage;
import org.keelrow.api.v1.FixingQuery;
import org.keelrow.api.v1.Forward;
import org.keelrow.api.v1.IndexValue;
import org.keelrow.api.v1.LedgerParams;
import org.keelrow.api.v1.LedgerStatus;
import org.keelrow.api.v1.PartyListing;
import org.keelrow.ledger.client.Overview;
import org.keelrow.node.Host;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Names;
import org.keelrow.node.api.common.Page;
import org.keelrow.node.api.common.PolicyMapping;
import org.keelrow.node.api.common.TermsMapping;
import org.keelrow.protocol.chain.Block;
import org.keelrow.protocol.chain.FixingBook;
import org.keelrow.protocol.chain.Lane;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.rules.Curves;
import org.keelrow.protocol.rules.IndexNames;
import org.keelrow.rules.LotUnit;

/** What anyone may know: the directory, the fixings and how busy the ledger is. */
public record LedgerReport(Host host, Names names, ViewMapping mapping) {
  public DirectoryPage parties(DirectoryQuery query, Set<Integer> covered) {
    Integer only = names.optional("name", query.getName());
    Page page = new Page(query.getPageSize());
    DirectoryPage.Builder found = DirectoryPage.newBuilder();
    Predicate<Status.Listing> visitor =
        page.visitor(
            Status.Listing::account,
            listing ->
                (!query.getHubsOnly() || listing.profile().offer() != null)
                    && (!query.getHostedOnly() || covered.contains(listing.account())),
            listing ->
                found.addParties(show(listing).setHosted(covered.contains(listing.account()))));
    int end = only == null ? host.directory().accounts() : only + 1;
    for (int id = only == null ? Page.numberAt(query.getPageToken()) : only; id < end; id++) {
      Status.Listing listing = host.directory().listing(id);
      if (listing != null && !visitor.test(listing)) {
        break;
      }
    }
    return found.setNextPageToken(page.nextToken()).build();
  }

  public FixingPage fixings(FixingQuery query) {
    Integer publisher = names.optional("publisher", query.getPublisher());
    int from = query.getFrom().isEmpty() ? 0 : Inputs.date("from", query.getFrom());
    int to = query.getTo().isEmpty() ? Integer.MAX_VALUE : Inputs.date("to", query.getTo());
    FixingBook book = host.directory().fixings();
    int size = Page.size(query.getPageSize());
    FixingPlace start = FixingPlace.parse(query.getPageToken());
    List<Status.Fixing> latest =
        (publisher == null ? book.publishers() : Set.of(publisher))
            .stream()
                .filter(account -> account >= start.publisher())
                .flatMap(account -> book.of(account).stream())
                .filter(
                    one ->
                        query.getIndex().isEmpty()
                            || IndexNames.match(query.getIndex(), one.index()))
                .filter(one -> one.date() >= from && one.date() <= to)
                .filter(one -> !Curves.hasUnit(one.unit()) && book.isLatest(one))
                .filter(one -> !start.isAfter(FixingPlace.of(one)))
                .limit(size + 1L)
                .toList();
    return FixingPage.newBuilder()
        .addAllFixings(latest.stream().limit(size).map(this::show).toList())
        .setNextPageToken(latest.size() > size ? FixingPlace.of(latest.getLast()).token() : "")
        .build();
  }

  /** Blocks while it asks a replica. */
  public LedgerStatus status() {
    Overview overview = host.ledger().overview().join();
    LedgerStatus.Builder status =
        LedgerStatus.newBuilder()
            .setNetwork(host.network().id().toString())
            .setHeight(overview.height())
            .setParams(show(host.network().params()))
            .addAllRecent(overview.recent().stream().map(LedgerReport::show).toList())
            .setOpenDisputes(overview.openDisputes());
    overview.endingFirst().forEach(open -> mapping.dispute(open).ifPresent(status::addDisputes));
    return status.build();
  }

  public static LedgerParams show(Params params) {
    return LedgerParams.newBuilder()
        .setBlockMs(params.blockMs())
        .setBlockCap(params.blockCap())
        .setWindowBlocks(params.window())
        .setLeaseBlocks(params.lease())
        .setItemsPerTx(params.itemsPerTx())
        .setFee(params.fee())
        .setBond(params.bond())
        .build();
  }

  private static BlockFullness show(Block block) {
    return BlockFullness.newBuilder()
        .setHeight(block.height())
        .setTransactions(block.transactions())
        .setLastAnswers(count(block, Lane.LAST_ANSWERS))
        .setAnswers(count(block, Lane.ANSWERS))
        .setHandOffs(count(block, Lane.HAND_OFFS))
        .setClaims(count(block, Lane.CLAIMS))
        .setRest(count(block, Lane.REST))
        .build();
  }

  private static int count(Block block, Lane lane) {
    return block.byLane().isEmpty() ? 0 : block.byLane().get(lane.ordinal());
  }

  private static PartyListing.Builder show(Status.Listing listing) {
    Profile profile = listing.profile();
    PartyListing.Builder shown =
        PartyListing.newBuilder()
            .setId(listing.account())
            .setName(profile.name())
            .setKey(listing.key().toString())
            .setAddress(profile.address())
            .setNode(TermsMapping.hex(profile.node()));
    return profile.offer() == null ? shown : shown.setOffer(PolicyMapping.show(profile.offer()));
  }

  private IndexValue show(Status.Fixing fixing) {
    IndexValue.Builder shown = IndexValue.newBuilder().setHoliday(fixing.holiday());
    for (LotUnit unit : LotUnit.values()) {
      if (unit.parts() == 1 && unit.word().equals(fixing.unit())) {
        shown.setUnit(Forward.Unit.valueOf(unit.name()));
      }
    }
    return shown
        .setIndex(fixing.index())
        .setDate(LocalDate.ofEpochDay(fixing.date()).toString())
        .setValue(fixing.value())
        .setPublisher(names.ref(fixing.publisher()))
        .setRevision(fixing.revision())
        .setHeight(fixing.height())
        .build();
  }
}
