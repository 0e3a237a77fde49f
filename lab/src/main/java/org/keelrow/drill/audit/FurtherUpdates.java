package org.keelrow.drill.audit;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.keelrow.drill.market.Deal;
import org.keelrow.drill.run.Requests;
import org.keelrow.drill.run.Run;
import org.keelrow.protocol.crypto.Hash;

/** Shows that contracts still take updates, by sending one. */
record FurtherUpdates(Run run, Evidence evidence, Findings findings) {
  /** About how many contracts with no history of trouble get one too. */
  private static final int SAMPLE = 10_000;

  /**
   * To every contract that was handed off, thawed or has had a request fail, and a sample of the
   * rest.
   */
  void send(LeaseBook book) {
    run.awaitNone(
        "waiting for thaws",
        () ->
            (int)
                evidence
                    .ledger()
                    .frozen()
                    .map(evidence.requests()::promise)
                    .filter(promise -> promise != null && shouldBeLive(promise))
                    .count());
    Set<Hash> handedOff =
        book.all().stream()
            .filter(lease -> evidence.ledger().lease(lease.address()) != null)
            .map(lease -> lease.terms().contract())
            .collect(Collectors.toSet());
    int stride = 1 + evidence.requests().promises().size() / SAMPLE;
    List<Promise> chosen =
        run.recorder()
            .call(
                () ->
                    evidence.requests().promises().stream()
                        .filter(
                            promise ->
                                promise.troubled
                                    || !evidence.ledger().floors(promise.id).isEmpty()
                                    || handedOff.contains(promise.id)
                                    || promise.deal.number() % stride == 0)
                        .filter(promise -> !promise.deal.portfolio() && shouldBeLive(promise))
                        .toList());
    run.log("audit: a further update to " + chosen.size() + " contracts");
    SplittableRandom random = run.scenario().random("further updates");
    Map<Promise, String> unconfirmed = new ConcurrentHashMap<>();
    chosen.forEach(promise -> unconfirmed.put(promise, "no reply"));
    run.forAll(
        "further updates",
        chosen,
        (promise, done) -> {
          Deal deal = promise.deal;
          run.driver()
              .send(
                  random.nextBoolean() ? deal.first() : deal.second(),
                  Requests.mark(promise.id, run.market().indexes().price(deal.index(), random)),
                  deal,
                  (result, _) -> {
                    unconfirmed.compute(
                        promise,
                        (_, _) ->
                            Requests.isDone(result)
                                ? null
                                : result.getCode() + ", " + result.getDetail());
                    done.run();
                  });
        });
    unconfirmed.forEach(
        (promise, why) -> {
          if (shouldBeLive(promise)) {
            findings.add(
                Finding.of(Finding.Kind.KILLED, promise.id, "takes no further update: %s", why));
          }
        });
  }

  private boolean shouldBeLive(Promise promise) {
    return evidence.possibleGains(promise).isEmpty() && !evidence.misconduct().froze(promise.id);
  }
}
