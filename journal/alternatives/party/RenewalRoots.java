package org.keelrow.sim;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Route;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Scheme;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.crypto.Signer;
import org.keelrow.protocol.crypto.Verifier;
import org.keelrow.protocol.doc.Amounts;
import org.keelrow.rules.BalanceRules;
import org.keelrow.rules.BalanceTerms;

/**
 * Renews a whole book in one block, and counts the signatures and checks that it would take if each
 * party signed one Merkle root for every so many documents of a flush. Arguments: traders, hubs,
 * leases, and the most documents under a root.
 */
public final class RenewalRoots {
  private static final int RENEW_AT = 300;
  private static final Map<List<Object>, Long> rootOf = new HashMap<>();
  private static final Set<List<Long>> rootsChecked = new HashSet<>();
  private static long roots;
  private static int inRoot;
  private static int mostInRoot;
  private static long checked;

  public static void main(String[] args) {
    int traders = Integer.parseInt(args[0]);
    int hubs = Integer.parseInt(args[1]);
    int leases = Integer.parseInt(args[2]);
    mostInRoot = Integer.parseInt(args[3]);
    BareParties parties = new BareParties(traders, hubs, Counted::new, Counted::new);
    parties.watcher = _ -> inRoot = 0;
    Random random = new Random(1);
    Blob terms = new BalanceTerms(new Amounts(5_000_00, 5_000_00), 1_000_000).toBlob();
    for (int i = 0; i < leases; i++) {
      int first = 2 * random.nextInt(traders / 2);
      int second = 2 * random.nextInt(traders / 2) + 1;
      List<Integer> path = new ArrayList<>();
      while (Set.copyOf(path).size() < 3) {
        // A trader has two hubs.
        path =
            List.of(
                traders + (first / 2 + random.nextInt(2)) % hubs,
                traders + random.nextInt(hubs),
                traders + (second / 2 + random.nextInt(2)) % hubs);
      }
      Route route = new Route(path, 2 * RENEW_AT, RENEW_AT, true);
      Command open = new Command.Open(second, BalanceRules.NAME, terms, "", route);
      parties.get(first).party().onCommand(i, "open-" + i, open);
      if (i % 20 == 19) {
        parties.settle();
      }
    }
    rootOf.clear();
    rootsChecked.clear();
    roots = checked = 0;
    for (int block = 0; block < RENEW_AT + 5; block++) {
      parties.nextBlock();
      parties.settle();
    }
    double renewed = 0;
    for (int trader = 0; trader < traders; trader++) {
      renewed += parties.get(trader).party().renewals();
    }
    System.out.printf(
        "%.0f renewed; made %.2f, or %.2f roots; checked %.2f, or %.2f roots%n",
        renewed,
        rootOf.size() / renewed,
        roots / renewed,
        checked / renewed,
        rootsChecked.size() / renewed);
  }

  private record Counted(int account) implements Scheme, Signer {
    @Override
    public Signature sign(Hash digest) {
      roots += inRoot++ % mostInRoot == 0 ? 1 : 0;
      rootOf.put(List.of(publicKey(), digest), roots);
      return Stamps.keyOf(account).sign(digest);
    }

    @Override
    public Blob publicKey() {
      return Stamps.keyOf(account).publicKey();
    }

    @Override
    public Verifier verifier(Blob key) {
      return (digest, signature) -> {
        checked++;
        rootsChecked.add(List.of((long) account, rootOf.get(List.of(key, digest))));
        return Stamps.SCHEME.verifier(key).verifies(digest, signature);
      };
    }

    @Override
    public Signer signer(byte[] seed) {
      return Stamps.SCHEME.signer(seed);
    }

    @Override
    public boolean isSound(Blob key) {
      return Stamps.SCHEME.isSound(key);
    }
  }
}
