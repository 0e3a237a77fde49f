package org.keelrow.deploy;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Party;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.keeper.admission.OfferSettings;
import org.keelrow.net.Address;
import org.keelrow.net.Endpoint;
import org.keelrow.net.Identity;
import org.keelrow.net.PlainFiles;
import org.keelrow.net.PrivateFiles;
import org.keelrow.net.ProcessConfig;
import org.keelrow.net.ProcessConfig.ApiTls;
import org.keelrow.net.ProcessConfig.NodeSettings;
import org.keelrow.net.ProcessConfig.Role;
import org.keelrow.net.ProcessConfig.Served;
import org.keelrow.net.TomlFiles;
import org.keelrow.node.NodeData;
import org.keelrow.node.PartyKeys;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.crypto.Ed25519;
import org.keelrow.protocol.crypto.Hash;

/** Writes a network's keys, identities, genesis, tokens and configs. */
public final class Layout {
  private final Blueprint blueprint;
  private final Function<Server, Site> siteOf;
  private final Map<String, Endpoint> endpoints;
  private final List<byte[]> seeds;

  private Layout(Blueprint blueprint, Function<Server, Site> siteOf) {
    this.blueprint = blueprint;
    this.siteOf = siteOf;
    this.endpoints =
        blueprint.firstCopies().parallelStream().collect(toMap(Server::name, this::writeIdentity));
    Long seed = blueprint.seed();
    this.seeds =
        accounts().mapToObj(id -> seed == null ? Keys.random() : Keys.derived(seed, id)).toList();
  }

  /** Puts every process in one folder. */
  public static Site write(Blueprint blueprint, Path folder) {
    Site site = new Site(folder);
    write(blueprint, _ -> site);
    return site;
  }

  /** Puts each process in the folder of its machine. It never overwrites a network. */
  public static Genesis write(Blueprint blueprint, Function<Server, Site> siteOf) {
    List<Site> sites = blueprint.servers().stream().map(siteOf).distinct().toList();
    for (Site site : sites) {
      if (site.exists()) {
        throw new DeployException(site.folder() + " already holds a network.");
      }
    }
    Layout layout = new Layout(blueprint, siteOf);
    Genesis genesis = layout.genesis();
    layout.writeProcesses();
    Path first = sites.getFirst().genesisFile();
    PlainFiles.write(first, genesis.encode());
    try {
      // It can be megabytes, and there can be a thousand machines.
      for (Site site : sites.subList(1, sites.size())) {
        PlainFiles.createFolder(site.folder()); // One with only a standby has none yet.
        Files.createLink(site.genesisFile(), first);
        PlainFiles.syncFolder(site.folder());
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write the genesis", e);
    }
    for (Node node : blueprint.nodes()) {
      if (node.standby() instanceof Blueprint.Standby standby) {
        Home home = siteOf.apply(node.server()).home(node.server().name());
        Standbys.add(home, siteOf.apply(standby.server()), standby.server(), standby.api());
      }
    }
    return genesis;
  }

  private Endpoint writeIdentity(Server server) {
    return writeIdentity(siteOf.apply(server), server);
  }

  static Endpoint writeIdentity(Site site, Server server) {
    Identity identity = Identity.generate();
    identity.write(site.home(server.name()).identityFile());
    return new Endpoint(server.address(), identity.fingerprint());
  }

  static Profile profile(String name, Endpoint node, Profile.@Nullable Offer offer) {
    Hash fingerprint = In.decode(node.fingerprint().bytes(), Hash::read);
    return new Profile(name, node.address().toString(), fingerprint, offer);
  }

  private Genesis genesis() {
    List<Genesis.Account> accounts = accounts().parallel().mapToObj(this::account).toList();
    return new Genesis(
        Hash.of(Keys.random()),
        blueprint.params(),
        accounts,
        blueprint.channels(),
        blueprint.edition());
  }

  private Genesis.Account account(int id) {
    Party party = blueprint.parties().get(id);
    return new Genesis.Account(
        Ed25519.SCHEME.signer(seeds.get(id)).publicKey(),
        party.node() == null
            ? new Profile(party.name(), "", Hash.ZERO, party.offer())
            : profile(party.name(), endpoint(party.node()), party.offer()),
        party.balance());
  }

  private void writeProcesses() {
    List<Endpoint> ledger = blueprint.replicas().stream().map(r -> endpoint(r.name())).toList();
    for (Server replica : blueprint.replicas()) {
      writeConfig(siteOf.apply(replica), Role.LEDGER, replica, ledger, List.of(), List.of(), null);
    }

    Map<String, List<Integer>> hosted =
        accounts()
            .filter(id -> blueprint.parties().get(id).node() != null)
            .boxed()
            .collect(groupingBy(id -> blueprint.parties().get(id).node()));
    blueprint.nodes().parallelStream()
        .forEach(
            node -> {
              SequencedMap<String, byte[]> keys = new LinkedHashMap<>();
              for (int id : hosted.getOrDefault(node.server().name(), List.of())) {
                keys.put(blueprint.parties().get(id).name(), seeds.get(id));
              }
              List<Endpoint> keepers = node.keepers().stream().map(this::endpoint).toList();
              writeNode(siteOf.apply(node.server()), node, ledger, keepers, keys);
            });
    for (Server keeper : blueprint.keepers()) {
      OfferSettings.OF_A_FOUNDER.writeIn(siteOf.apply(keeper).home(keeper.name()).folder());
      writeConfig(
          siteOf.apply(keeper), Role.KEEPER, keeper, ledger, List.of(), servedBy(keeper), null);
    }
  }

  private List<Served> servedBy(Server keeper) {
    return blueprint.nodes().stream()
        .filter(node -> node.keepers().contains(keeper.name()))
        .map(
            node ->
                new Served(
                    endpoint(node.server().name()).fingerprint(),
                    siteOf.apply(node.server()).home(node.server().name()).logId(),
                    node.keepers().stream()
                        .filter(other -> !other.equals(keeper.name()))
                        .map(this::endpoint)
                        .toList(),
                    null))
        .toList();
  }

  static void writeNode(
      Site site,
      Node node,
      List<Endpoint> ledger,
      List<Endpoint> keepers,
      SequencedMap<String, byte[]> keys) {
    Home home = site.home(node.server().name());
    Identity logKey = Identity.generate();
    PrivateFiles.write(
        home.keysFile(),
        keys.values().stream().map(seed -> HexFormat.of().formatHex(seed) + "\n").collect(joining())
            + PartyKeys.lineOf(logKey)
            + "\n");
    home.noteLogKeys(List.of(logKey));
    new NodeData(home.data()).planLog(logKey.fingerprint(), keepers, Instant.now());
    TextFiles.write(home.partiesFile(), String.join("\n", keys.keySet()));
    String token = HexFormat.of().formatHex(Keys.random());
    PrivateFiles.write(home.operatorTokenFile(), token + "\n");

    var settings =
        new NodeSettings(
            node.api(),
            home.tokensFile(),
            home.keysFile(),
            node.policy(),
            writeApiTls(home, node.server(), node.api()));
    writeConfig(site, Role.NODE, node.server(), ledger, keepers, List.of(), settings);
  }

  /**
   * A self-signed certificate, which clients pin or take as their authority. Loopback needs none.
   */
  static @Nullable ApiTls writeApiTls(Home home, Server node, Address api) {
    if (api.equals(Address.loopback(api.port()))) {
      return null;
    }
    ApiTls tls = new ApiTls(home.folder().resolve("api.crt"), home.folder().resolve("api.pem"));
    Identity identity =
        Identity.generate(api.host(), node.address().host(), "localhost", "127.0.0.1");
    identity.write(tls.key());
    TextFiles.write(tls.certificate(), identity.certificatePem());
    return tls;
  }

  static void writeConfig(
      Site site,
      Role role,
      Server server,
      List<Endpoint> ledger,
      List<Endpoint> keepers,
      List<Served> serves,
      @Nullable NodeSettings node) {
    Home home = site.home(server.name());
    TomlFiles.write(home.resourcesFile(), server.resources());
    configOf(site, role, server, ledger, keepers, serves, node).write(home.configFile());
  }

  static ProcessConfig configOf(
      Site site,
      Role role,
      Server server,
      List<Endpoint> ledger,
      List<Endpoint> keepers,
      List<Served> serves,
      @Nullable NodeSettings node) {
    Home home = site.home(server.name());
    return new ProcessConfig(
        role,
        server.name(),
        server.address(),
        home.identityFile(),
        site.genesisFile(),
        home.data(),
        server.proxy(),
        server.resources().threads(),
        ledger,
        keepers,
        serves,
        node,
        server.monitor());
  }

  private Endpoint endpoint(String process) {
    return requireNonNull(endpoints.get(process));
  }

  private IntStream accounts() {
    return IntStream.range(0, blueprint.parties().size());
  }
}
