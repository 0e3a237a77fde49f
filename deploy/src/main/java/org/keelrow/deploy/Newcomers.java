package org.keelrow.deploy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.keeper.admission.OfferSettings;
import org.keelrow.ledger.client.Seats;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.TomlFiles;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;

/** Adds processes to a machine, for a network that already runs. Their keys are made here. */
public record Newcomers(Site site, Invitation invitation) {
  /** A member's node is idle most of the time, and shares a laptop with other work. */
  private static final List<String> MEMBER_FLAGS = List.of("-Xmn24m");

  /** A keeper with the default offer. */
  public Endpoint addKeeper(Server server) {
    return addKeeper(server, OfferSettings.DEFAULT);
  }

  /** A keeper that serves nobody yet. */
  public Endpoint addKeeper(Server server, OfferSettings offer) {
    try (Draft draft = draftFor(server)) {
      Endpoint keeper = Layout.writeIdentity(draft.site(), server);
      offer.writeIn(draft.home().folder());
      Layout.writeConfig(
          draft.site(), Role.KEEPER, server, invitation.ledger(), List.of(), List.of(), null);
      draft.finish();
      return keeper;
    }
  }

  /** An empty replica, in the seat of an old one, or else one that waits to be admitted. */
  public Endpoint addReplica(Server server, @Nullable Endpoint old) {
    Seats seats = new LedgerSeats(site).ask(invitation);
    if (old != null && seats.of(old.fingerprint()).isEmpty()) {
      throw new DeployException("The ledger has no replica " + old + ".");
    }
    try (Draft draft = draftFor(server)) {
      Endpoint replica = Layout.writeIdentity(draft.site(), server);
      List<Endpoint> ledger =
          old == null ? seats.replicas() : Rewiring.swapped(seats.replicas(), old, replica);
      Seats.Seat seat =
          old == null
              ? Seats.Seat.forNewcomer(replica, 0)
              : seats.of(old.fingerprint()).orElseThrow();
      Home home = draft.home();
      TomlFiles.write(home.resourcesFile(), server.resources());
      Layout.configOf(draft.site(), Role.LEDGER, server, ledger, List.of(), List.of(), null)
          .withLedger(ledger, old != null && seats.version() == 0 ? null : seat.number())
          .write(home.configFile());
      draft.finish();
      return replica;
    }
  }

  /** A node with one new party of the same name, which serves once a sponsor has registered it. */
  public Registration addNode(
      Server server, Address api, List<Endpoint> keepers, Profile.@Nullable Offer offer) {
    Rewiring.checkKeepers(keepers);
    // A name that the ledger would refuse is found before anything is written.
    var _ = new Profile(server.name(), "", Hash.ZERO, offer);
    Path noted = site.home(server.name()).registrationFile();
    if (Files.exists(noted)) {
      throw new DeployException(
          "%s already has a process called %s. Its registration is in %s, and 'keelrow up' starts it."
              .formatted(site.folder(), server.name(), noted));
    }
    if (isTaken(server.name())) {
      throw new DeployException(
          "The network already has a party called " + server.name() + ". Choose another name.");
    }
    byte[] seed = Keys.random();
    Server sized =
        offer != null || !server.resources().equals(Resources.of(1, server.resources().heapMb()))
            ? server
            : new Server(
                server.name(),
                server.address(),
                server.proxy(),
                new Resources(1, server.resources().heapMb(), MEMBER_FLAGS),
                server.monitor());
    Node node = new Node(sized, api, List.of(), Map.of());
    try (Draft draft = draftFor(server)) {
      Profile profile =
          Layout.profile(server.name(), Layout.writeIdentity(draft.site(), server), offer);
      Layout.writeNode(
          draft.site(),
          node,
          invitation.ledger(),
          keepers,
          new LinkedHashMap<>(Map.of(server.name(), seed)));
      Registration registration =
          Registration.sign(site.genesis().network().id(), Ed25519.SCHEME.signer(seed), profile);
      TextFiles.write(draft.home().registrationFile(), registration.toString());
      draft.finish();
      return registration;
    }
  }

  /** If the ledger does not say in time, it is left to the sponsor to find out. */
  private boolean isTaken(String name) {
    return Listings.ask(invitation, null).orElse(List.of()).stream()
        .anyMatch(party -> party.name().equals(name));
  }

  private Draft draftFor(Server server) {
    Draft draft = Draft.in(site, server.name());
    invitation.copyGenesisTo(site);
    return draft;
  }
}
