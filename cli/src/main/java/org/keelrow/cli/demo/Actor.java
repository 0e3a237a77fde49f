package org.keelrow.cli.demo;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.CutOffQuery;
import org.keelrow.api.v1.EventQuery;
import org.keelrow.api.v1.Lease;
import org.keelrow.api.v1.NodeQuery;
import org.keelrow.api.v1.ObjectQuery;
import org.keelrow.api.v1.Operation;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.api.v1.PartyQuery;
import org.keelrow.api.v1.PartySummary;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.Result;
import org.keelrow.api.v1.UpdateContract;
import org.keelrow.cli.client.Problems;
import org.keelrow.cli.network.Background;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;

/** One party of the local network, played through its node's public API. */
record Actor(String name, KeelrowClient node) {
  static final Duration PATIENCE = Duration.ofSeconds(90);

  static Actor of(Site site, String name) {
    return at(homeOf(site, name), name);
  }

  static Home homeOf(Site site, String name) {
    return site.homes().stream()
        .filter(node -> node.parties().contains(name))
        .findAny()
        .orElseThrow();
  }

  static Actor at(Home home, String name) {
    return new Actor(name, new KeelrowClient(home.api().uri(), home.operatorToken()));
  }

  /** Returns only if it is done. */
  Result run(Request.Builder request) {
    Result result = ask(request, PATIENCE);
    return switch (result.getOutcome()) {
      case DONE -> result;
      case FAILED -> throw Problems.of(result.getCode(), result.getDetail());
      default ->
          throw new Failure(Failure.Exit.PENDING, name + " still waits: " + result.getDetail());
    };
  }

  Result ask(Request.Builder request, Duration patience) {
    return node.execute(request.setParty(name).build(), patience);
  }

  Result mark(String contract, long price) {
    var mark =
        UpdateContract.newBuilder()
            .setContract(contract)
            .setOperation(Operation.newBuilder().setMark(price));
    return run(Request.newBuilder().setUpdate(mark));
  }

  PartySummary summary() {
    return node.calls().getSummary(PartyQuery.newBuilder().setParty(name).build());
  }

  Contract contract(String id) {
    return node.calls().getContract(query(id));
  }

  Lease lease(String id) {
    return node.calls().getLease(query(id));
  }

  /** Its first page of events, which is all that the story makes. */
  List<PartyEvent> events() {
    return node.calls().listEvents(EventQuery.newBuilder().setParty(name).build()).getEventsList();
  }

  long cutOffOf(String month) {
    return node.calls().getCutOff(CutOffQuery.newBuilder().setMonth(month).build()).getHeight();
  }

  long height() {
    return node.calls().getNode(NodeQuery.getDefaultInstance()).getHeight();
  }

  /** Waits for the first such event that it has had, or will have. */
  PartyEvent awaitEvent(PartyEvent.Kind kind, String subject) {
    Predicate<PartyEvent> wanted =
        event -> event.getKind() == kind && event.getSubject().equals(subject);
    Background.await(
        () -> events().stream().anyMatch(wanted),
        PATIENCE,
        name + " never had the event " + kind + ".");
    return events().stream().filter(wanted).findFirst().orElseThrow();
  }

  private ObjectQuery query(String id) {
    return ObjectQuery.newBuilder().setParty(name).setId(id).build();
  }
}
