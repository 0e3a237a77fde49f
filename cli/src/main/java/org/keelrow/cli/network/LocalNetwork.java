package org.keelrow.cli.network;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.Blueprint;
import org.keelrow.deploy.Blueprint.Node;
import org.keelrow.deploy.Blueprint.Party;
import org.keelrow.deploy.Blueprint.Server;
import org.keelrow.deploy.Layout;
import org.keelrow.deploy.Ports;
import org.keelrow.deploy.Resources;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.TextFiles;
import org.keelrow.net.KeeperCount;
import org.keelrow.protocol.chain.Genesis;
import org.keelrow.protocol.chain.Params;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.doc.Amounts;

/**
 * The small market, with play money, that {@code up} and {@code demo} start on loopback.
 *
 * <pre>
 * charterer, miller - london - dubai  - singapore - shipowner, tanker-pool
 *                            \ athens /
 * </pre>
 */
public final class LocalNetwork {
  /** Five blocks a second, a window of 4 s and terms of 20 s. */
  public static final Params DEMO = clock(200, 20, 100);

  /** A window of 10 s and terms of 5 minutes, which leave a person time to approve an ask. */
  static final Params FAST = clock(500, 20, 600);

  private static final long MILLION = 100_000_000;
  private static final long BALANCE = 10 * MILLION;
  private static final long DEPOSIT = 20 * MILLION;
  private static final String HUBS = "hubs";
  private static final String WEST = "west-desks";
  private static final String EAST = "east-desks";

  private static final List<Party> PARTIES =
      List.of(
          new Party("charterer", WEST, BALANCE, null),
          hub("london", 80_000),
          hub("dubai", 75_000),
          hub("singapore", 85_000),
          new Party("shipowner", EAST, BALANCE, null),
          hub("athens", 90_000),
          new Party("miller", WEST, BALANCE, null),
          new Party("tanker-pool", EAST, BALANCE, null),
          new Party("publisher", HUBS, BALANCE, null));

  private static final List<Genesis.Channel> CHANNELS =
      List.of(
          channel("charterer", "london"),
          channel("london", "dubai"),
          channel("dubai", "singapore"),
          channel("singapore", "shipowner"),
          channel("london", "athens"),
          channel("athens", "singapore"),
          channel("miller", "london"),
          channel("singapore", "tanker-pool"));

  private LocalNetwork() {}

  /** Writes it into a folder that is new or empty. */
  public static void write(Site site, Params params, Ports ports) {
    String[] present = site.folder().toFile().list();
    if (present != null && present.length > 0) {
      throw Failure.refused(
          site.exists()
              ? site.folder()
                  + " already holds a network. Remove it with 'keelrow down --delete', or choose another --dir."
              : site.folder() + " is not empty. Choose another --dir.");
    }
    List<Server> replicas =
        IntStream.range(0, 3).mapToObj(i -> server("ledger-" + i, ports)).toList();
    List<Server> keepers =
        IntStream.range(0, KeeperCount.USUAL).mapToObj(i -> server("keeper-" + i, ports)).toList();
    List<String> keeperNames = keepers.stream().map(Server::name).toList();
    List<Node> nodes =
        List.of(HUBS, WEST, EAST).stream()
            .map(name -> new Node(server(name, ports), ports.next(), keeperNames, Map.of()))
            .toList();
    Layout.write(
        new Blueprint(params, null, replicas, keepers, nodes, PARTIES, CHANNELS), site.folder());
    TextFiles.write(
        marker(site), "This network holds play money. 'keelrow down --delete' removes it.");
  }

  /** Whether {@link #write} made it, so that deleting it loses nobody's money. */
  static boolean isIn(Site site) {
    return Files.exists(marker(site));
  }

  private static Path marker(Site site) {
    return site.folder().resolve("play-money.txt");
  }

  private static Params clock(int blockMs, int window, int lease) {
    Params usual = Params.DEFAULT;
    return new Params(
        blockMs, usual.blockCap(), window, lease, usual.itemsPerTx(), usual.fee(), usual.bond());
  }

  private static Server server(String name, Ports ports) {
    return new Server(name, ports.next(), null, Resources.LIGHT);
  }

  private static Party hub(String name, long ratePpm) {
    return new Party(name, HUBS, BALANCE, new Profile.Offer(ratePpm, 1, DEPOSIT));
  }

  private static Genesis.Channel channel(String first, String second) {
    List<String> names = PARTIES.stream().map(Party::name).toList();
    return new Genesis.Channel(
        names.indexOf(first), names.indexOf(second), new Amounts(DEPOSIT, DEPOSIT));
  }
}
