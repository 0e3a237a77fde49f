package org.keelrow.node.api.common;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.keelrow.api.v1.HubOffer;
import org.keelrow.api.v1.PartyListing;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.PublishProfile;
import org.keelrow.net.Address;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.command.Policy;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.Interest;
import org.keelrow.protocol.doc.LeaseTerms;

/** Policies and profiles. A request changes only the fields that it has. */
public final class PolicyMapping {
  private static final int MAX_ENTRIES = 10_000;
  private static final long MAX_BAND_PPM = 1_000_000_000;
  private static final int MAX_ADDRESS = 260;

  private PolicyMapping() {}

  /** Turns a change's additions and removals into whole lists. */
  private static PartyPolicy withWholeLists(Policy policy, PartyPolicy edit, Names names) {
    PartyPolicy.Builder change = edit.toBuilder();
    if (edit.hasTrust() || edit.hasDistrust()) {
      Inputs.require(!edit.hasTrusted(), "give trusted, or trust and distrust, but not both");
      change.setTrusted(
          edited(
              policy.trading().trusted(),
              names.accounts("trust", edit.getTrust().getPartiesList()),
              names.accounts("distrust", edit.getDistrust().getPartiesList()),
              names));
    }
    if (edit.hasAddPublishers() || edit.hasRemovePublishers()) {
      Inputs.require(
          !edit.hasTrustPublishers(),
          "give trust_publishers, or add_publishers and remove_publishers, but not both");
      change.setTrustPublishers(
          edited(
              policy.trustLimits().publishers(),
              names.accounts("add_publishers", edit.getAddPublishers().getPartiesList()),
              names.accounts("remove_publishers", edit.getRemovePublishers().getPartiesList()),
              names));
    }
    if (edit.hasCap() || edit.hasUncap()) {
      Inputs.require(!edit.hasCaps(), "give caps, or cap and uncap, but not both");
      PartyPolicy.Caps.Builder caps = show(policy, names).getCaps().toBuilder();
      caps(edit.getCap(), names)
          .forEach(cap -> caps.putByNeighbour(names.nameOf(cap.neighbour()), cap.cents()));
      for (String party : edit.getUncap().getPartiesList()) {
        String name = names.nameOf(names.account("uncap", party));
        Inputs.require(
            caps.containsByNeighbour(name),
            party + " has no cap of its own, so nothing was changed");
        caps.removeByNeighbour(name);
      }
      change.setCaps(caps);
    }
    if (edit.hasFund() || edit.hasUnfund()) {
      Inputs.require(!edit.hasFunding(), "give funding, or fund and unfund, but not both");
      var funding =
          show(policy.rebalancing().neighbours(), names)
              .mergeFrom(show(marks(edit.getFund(), names), names).build());
      for (String party : edit.getUnfund().getPartiesList()) {
        String name = names.nameOf(names.account("unfund", party));
        Inputs.require(
            funding.containsByNeighbour(name),
            party + " has no marks of its own, so nothing was changed");
        funding.removeByNeighbour(name);
      }
      change.setFunding(funding);
    }
    return change.build();
  }

  private static PartyPolicy.Parties edited(
      Collection<Integer> now, List<Integer> added, List<Integer> removed, Names names) {
    Set<Integer> trusted = new LinkedHashSet<>(now);
    trusted.addAll(added);
    for (int party : removed) {
      Inputs.require(
          trusted.remove(party),
          names.nameOf(party) + " is not among the trusted, so nothing was changed");
    }
    return PartyPolicy.Parties.newBuilder()
        .addAllParties(trusted.stream().map(names::nameOf).toList())
        .build();
  }

  public static Policy change(Policy policy, PartyPolicy edit, Names names) {
    PartyPolicy change = withWholeLists(policy, edit, names);
    PartyPolicy next =
        show(policy, names).toBuilder()
            .clearTrusted()
            .clearTrustPublishers()
            .clearCaps()
            .clearFunding()
            .mergeFrom(change)
            .build();
    Inputs.range("the length of trusted", next.getTrusted().getPartiesCount(), 0, MAX_ENTRIES);
    Inputs.range(
        "the length of trust_publishers",
        next.getTrustPublishers().getPartiesCount(),
        0,
        MAX_ENTRIES);
    Inputs.range("the length of caps", next.getCaps().getByNeighbourCount(), 0, MAX_ENTRIES);
    Inputs.range("the length of funding", next.getFunding().getByNeighbourCount(), 0, MAX_ENTRIES);
    return new Policy(
        new Policy.Trading(
            next.getTrustAnyone(),
            change.hasTrusted()
                ? names.accounts("trusted", change.getTrusted().getPartiesList())
                : policy.trading().trusted(),
            Inputs.range("mark_band_ppm", next.getMarkBandPpm(), 0, MAX_BAND_PPM),
            Inputs.range("max_rate_ppm", next.getMaxRatePpm(), 0, Interest.MAX_RATE_PPM),
            next.getReroute(),
            Inputs.range("rate_rise_ppm", next.getRateRisePpm(), 0, Interest.MAX_RATE_PPM)),
        new Policy.Lending(
            next.getRenew(),
            next.getDraining(),
            Inputs.cents("budget", next.getBudget()),
            Inputs.cents("neighbour_cap", next.getNeighbourCap()),
            change.hasCaps() ? caps(change.getCaps(), names) : policy.lending().caps(),
            Inputs.index("unarmed_cap", next.getUnarmedCap()),
            Inputs.index("silent_hub_blocks", next.getSilentHubBlocks())),
        new Policy.Rebalancing(
            Inputs.cents("rebalance_low", next.getRebalanceLow()),
            Inputs.cents("rebalance_high", next.getRebalanceHigh()),
            change.hasFunding()
                ? marks(change.getFunding(), names)
                : policy.rebalancing().neighbours(),
            Inputs.cents("match_limit", next.getMatchLimit()),
            Inputs.range(
                "match_share_ppm", next.getMatchSharePpm(), 0, Policy.Rebalancing.WHOLE_PPM),
            next.getReopen()),
        new Policy.TrustLimits(
            Inputs.cents("trust_limit", next.getTrustLimit()),
            change.hasTrustPublishers()
                ? names.accounts("trust_publishers", change.getTrustPublishers().getPartiesList())
                : policy.trustLimits().publishers(),
            Inputs.index("trust_days", next.getTrustDays()),
            next.getTrustAnyPrice()),
        change.hasSweep() ? sweep(change.getSweep(), names) : policy.sweep(),
        change.hasSecondApproval() ? guard(change.getSecondApproval()) : policy.guard());
  }

  private static Policy.@Nullable Guard guard(PartyPolicy.SecondApproval given) {
    if (given.equals(PartyPolicy.SecondApproval.getDefaultInstance())) {
      return null;
    }
    List<String> approvers = given.getApproversList().stream().distinct().sorted().toList();
    Inputs.range("the number of approvers", approvers.size(), 2, Policy.Guard.MOST_APPROVERS);
    return new Policy.Guard(Inputs.given("above", given.hasAbove(), given.getAbove()), approvers);
  }

  /** A slip in the name must not give a trader all the money. */
  private static Policy.@Nullable Sweep sweep(PartyPolicy.Sweep sweep, Names names) {
    if (sweep.equals(PartyPolicy.Sweep.getDefaultInstance())) {
      return null;
    }
    int treasury = names.account("treasury", sweep.getTreasury());
    Inputs.require(
        names.directory().listing(treasury) instanceof Status.Listing listed
            && listed.profile().node().isZero(),
        names.nameOf(treasury) + " has a node, so it is no treasury");
    return new Policy.Sweep(treasury, Inputs.given("keep", sweep.hasKeep(), sweep.getKeep()));
  }

  public static PartyPolicy show(Policy policy, Names names) {
    PartyPolicy.Builder shown =
        PartyPolicy.newBuilder()
            .setTrustAnyone(policy.trading().trustAnyone())
            .setTrustLimit(policy.trustLimits().limit())
            .setTrustDays(policy.trustLimits().days())
            .setTrustAnyPrice(policy.trustLimits().anyPrice())
            .setMarkBandPpm(policy.trading().markBandPpm())
            .setMaxRatePpm(policy.trading().maxRatePpm())
            .setRateRisePpm(policy.trading().rateRisePpm())
            .setReroute(policy.trading().reroute())
            .setRenew(policy.lending().renew())
            .setDraining(policy.lending().draining())
            .setBudget(policy.lending().budget())
            .setNeighbourCap(policy.lending().neighbourCap())
            .setUnarmedCap(policy.lending().unarmedCap())
            .setSilentHubBlocks(policy.lending().silentHubBlocks())
            .setRebalanceLow(policy.rebalancing().low())
            .setRebalanceHigh(policy.rebalancing().high())
            .setFunding(show(policy.rebalancing().neighbours(), names))
            .setMatchLimit(policy.rebalancing().matchLimit())
            .setMatchSharePpm(policy.rebalancing().matchSharePpm())
            .setReopen(policy.rebalancing().reopen());
    shown
        .getTrustedBuilder()
        .addAllParties(policy.trading().trusted().stream().map(names::nameOf).toList());
    shown
        .getTrustPublishersBuilder()
        .addAllParties(policy.trustLimits().publishers().stream().map(names::nameOf).toList());
    if (policy.sweep() instanceof Policy.Sweep(int treasury, long keep)) {
      shown.getSweepBuilder().setTreasury(names.nameOf(treasury)).setKeep(keep);
    }
    if (policy.guard() instanceof Policy.Guard(long above, List<String> approvers)) {
      shown.getSecondApprovalBuilder().setAbove(above).addAllApprovers(approvers);
    }
    PartyPolicy.Caps.Builder caps = shown.getCapsBuilder();
    for (Policy.Cap cap : policy.lending().caps()) {
      caps.putByNeighbour(names.nameOf(cap.neighbour()), cap.cents());
    }
    return shown.build();
  }

  /** An offer that follows a withdrawn one keeps its sizes. */
  public static Profile change(
      Status.Listing listed, Profile.@Nullable Offer withdrawn, PublishProfile change) {
    Profile profile = listed.profile();
    Inputs.require(
        !(change.getWithdrawOffer() && change.hasOffer()),
        "give offer or withdraw_offer, not both");
    Profile.Offer offer = change.getWithdrawOffer() ? null : profile.offer();
    if (offer == null && change.hasOffer()) {
      Inputs.require(change.getOffer().hasRatePpm(), "a new offer needs rate_ppm");
      // Release 0.4.0 kept nothing of an offer that it withdrew.
      Inputs.require(
          withdrawn != null || listed.revision() == 0 || change.getOffer().hasMost(),
          "this offer needs most (--most), since the sizes of any earlier one are not known");
      offer = withdrawn;
    }
    return new Profile(
        profile.name(),
        change.hasAddress() ? address(change.getAddress()) : profile.address(),
        change.hasNode() ? Inputs.hash("node", change.getNode()) : profile.node(),
        change.hasOffer() ? change(offer, change.getOffer()) : offer);
  }

  public static Profile read(PartyListing listing) {
    return new Profile(
        listing.getName(),
        address(listing.getAddress()),
        listing.getNode().isEmpty() ? Hash.ZERO : Inputs.hash("node", listing.getNode()),
        listing.hasOffer() ? change(null, listing.getOffer()) : null);
  }

  public static HubOffer show(Profile.Offer offer) {
    return HubOffer.newBuilder()
        .setRatePpm(offer.ratePpm())
        .setLeast(offer.least())
        .setMost(offer.most())
        .build();
  }

  private static Profile.Offer change(Profile.@Nullable Offer offer, HubOffer change) {
    Inputs.require(offer != null || change.hasRatePpm(), "a first offer needs rate_ppm");
    HubOffer next =
        show(offer != null ? offer : new Profile.Offer(0, 0, LeaseTerms.MAX_TOTAL)).toBuilder()
            .mergeFrom(change)
            .build();
    return new Profile.Offer(
        Inputs.range("rate_ppm", next.getRatePpm(), 0, Interest.MAX_RATE_PPM),
        Inputs.range("least", next.getLeast(), 0, Inputs.cents("most", next.getMost())),
        next.getMost());
  }

  private static List<Policy.Cap> caps(PartyPolicy.Caps caps, Names names) {
    List<Policy.Cap> all =
        caps.getByNeighbourMap().entrySet().stream()
            .map(
                cap ->
                    new Policy.Cap(
                        names.account("caps", cap.getKey()), Inputs.cents("caps", cap.getValue())))
            .toList();
    Inputs.require(
        all.stream().map(Policy.Cap::neighbour).distinct().count() == all.size(),
        "caps: a neighbour has one under its name and one under its number");
    return all;
  }

  private static PartyPolicy.NeighbourMarks.Builder show(List<Policy.Marks> all, Names names) {
    var shown = PartyPolicy.NeighbourMarks.newBuilder();
    for (Policy.Marks marks : all) {
      shown.putByNeighbour(
          names.nameOf(marks.neighbour()),
          PartyPolicy.Marks.newBuilder().setLow(marks.low()).setHigh(marks.high()).build());
    }
    return shown;
  }

  private static List<Policy.Marks> marks(PartyPolicy.NeighbourMarks given, Names names) {
    Map<Integer, Policy.Marks> all = new TreeMap<>();
    given
        .getByNeighbourMap()
        .forEach(
            (party, pair) -> {
              var marks =
                  new Policy.Marks(
                      names.account("funding", party),
                      Inputs.cents("low", pair.getLow()),
                      Inputs.cents("high", pair.getHigh()));
              Inputs.require(
                  all.put(marks.neighbour(), marks) == null,
                  "funding: a neighbour has marks under its name and under its number");
            });
    return List.copyOf(all.values());
  }

  private static String address(String text) {
    try {
      if (!Inputs.text("address", text, MAX_ADDRESS).isEmpty()) {
        Address.parseCopies(text);
      }
      return text;
    } catch (IllegalArgumentException _) {
      throw ApiError.invalid("address must be host:port, or two of those with a comma between");
    }
  }
}
