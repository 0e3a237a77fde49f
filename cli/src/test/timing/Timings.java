import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import org.keelrow.api.KeelrowClient;
import org.keelrow.api.v1.*;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;

// Times the same work through gRPC, JSON and the command line. journal/figures-of-0.8.0.md says how
// to run it. Arguments: the keelrow command, the hub's machine folder and the desk's.

static final int CALLS = 21;
static final int PROCESSES = 5;
static final int ROWS = 100;

final HttpClient http = HttpClient.newHttpClient();
String keelrow;

record Party(String name, String folder, URI node, String token, KeelrowClient client) {}

interface Work {
  void run(int turn) throws Exception;
}

void main(String[] args) throws Exception {
  keelrow = args[0];
  Party hub = party("hub-0", args[1]);
  Party desk = party("trader-0", args[2]);
  IO.println(summary(hub).getLeases() + " leases, " + summary(desk).getLiveContracts() + " contracts");
  IO.println("| what | gRPC | JSON | command line |\n|---|---|---|---|");
  commands(desk);

  var ofHub = PartyQuery.newBuilder().setParty(hub.name).build();
  var leases = LeaseQuery.newBuilder().setParty(hub.name).build();
  read(hub, "GetSummary", ofHub, "hub capital");
  read(hub, "GetCalendar", ofHub, "hub calendar");
  read(hub, "GetInterest", ofHub, "hub interest");
  read(hub, "ListMoney", MoneyQuery.newBuilder().setParty(hub.name).build(), "money");
  read(hub, "ListLeases", leases, "lease list");
  read(hub, "ListLeases", leases.toBuilder().setThrough(desk.name).build(), "lease list --through " + desk.name);
  var leaving = leases.toBuilder().addStages(Lease.Stage.LEAVING).build();
  read(hub, "ListLeases", leaving, "lease list --stage leaving");

  var contracts = ContractQuery.newBuilder().setParty(desk.name).build();
  read(desk, "GetPositions", PartyQuery.newBuilder().setParty(desk.name).build(), "positions");
  read(desk, "ListMoney", MoneyQuery.newBuilder().setParty(desk.name).build(), "money");
  read(desk, "ListContracts", contracts, "contract list");
  read(desk, "ListContracts", contracts.toBuilder().setNeedsDecision(true).build(), "contract list --waiting");
  for (Party party : List.of(desk, hub)) {
    row(party.name + ": statement", "", "", time(PROCESSES, _ -> command(party, "statement")));
  }
  whileRead(desk, hub, leaving);
  Runtime.getRuntime().halt(0); // The readers never end.
}

void commands(Party desk) throws Exception {
  String[] ids = new String[2 * CALLS];
  String run = UUID.randomUUID().toString().substring(0, 8);
  String trade = " buy --with trader-1 --via hub-0 --index T --month 2030-03 --matures-in 30d"
      + " --publisher hub-1 --lots 1 --unit day --price 100 --collateral 10 --ref " + run;
  row("open",
      time(CALLS, i -> ids[i] = execute(desk, false, open(desk)).getId()),
      time(CALLS, i -> ids[CALLS + i] = execute(desk, true, open(desk)).getId()),
      time(PROCESSES, i -> command(desk, "contract open" + trade + i)));
  row("mark",
      time(CALLS, i -> execute(desk, false, mark(ids[i]))),
      time(CALLS, i -> execute(desk, true, mark(ids[CALLS + i]))),
      time(PROCESSES, i -> command(desk, "contract mark " + run + i + " 101")));
  row("close",
      time(CALLS, i -> execute(desk, false, settle(ids[i]))),
      time(CALLS, i -> execute(desk, true, settle(ids[CALLS + i]))),
      time(PROCESSES, i -> command(desk, "contract settle " + run + i)));
}

/** Opens and marks, alone and while both parties' whole books are read without a pause. */
void whileRead(Party desk, Party hub, LeaseQuery none) throws Exception {
  String id = execute(desk, false, open(desk)).getId();
  var positions = PartyQuery.newBuilder().setParty(desk.name).build();
  for (String when : List.of("alone", "while read")) {
    row("200 opens, " + when, time(200, _ -> execute(desk, false, open(desk))), "", "");
    row("200 marks, " + when, time(200, _ -> execute(desk, false, mark(id))), "", "");
    Thread.startVirtualThread(() -> Stream.generate(() -> hub.client.calls().listLeases(none)).forEach(_ -> {}));
    Thread.startVirtualThread(() -> Stream.generate(() -> desk.client.calls().getPositions(positions)).forEach(_ -> {}));
  }
}

void read(Party party, String method, Message query, String command) throws Exception {
  row(party.name + ": " + command,
      time(CALLS, _ -> fill(party, false, method, query)),
      time(CALLS, _ -> fill(party, true, method, query)),
      time(PROCESSES, _ -> command(party, command)));
}

/** Follows a list's pages until it has 100 rows or ends. */
void fill(Party party, boolean json, String method, Message query) throws Exception {
  Message page = call(party, json, method, query);
  var next = page.getDescriptorForType().findFieldByName("next_page_token");
  int rows = 0;
  while (next != null && !page.getField(next).equals("") && (rows += rowsOf(page)) < ROWS) {
    var token = query.getDescriptorForType().findFieldByName("page_token");
    page = call(party, json, method, query.toBuilder().setField(token, page.getField(next)).build());
  }
}

int rowsOf(Message page) {
  return page.getAllFields().values().stream().mapToInt(each -> each instanceof List<?> list ? list.size() : 0).sum();
}

Message call(Party party, boolean json, String method, Message query) throws Exception {
  String name = Character.toLowerCase(method.charAt(0)) + method.substring(1);
  var grpc = party.client.calls().getClass().getMethod(name, query.getClass());
  if (!json) {
    return (Message) grpc.invoke(party.client.calls(), query);
  }
  var request = HttpRequest.newBuilder(party.node.resolve("/keelrow.v1.Keelrow/" + method))
      .headers("Authorization", "Bearer " + party.token, "Content-Type", "application/json")
      .POST(HttpRequest.BodyPublishers.ofString(JsonFormat.printer().print(query)));
  var answer = (Message.Builder) grpc.getReturnType().getMethod("newBuilder").invoke(null);
  JsonFormat.parser().merge(http.send(request.build(), HttpResponse.BodyHandlers.ofString()).body(), answer);
  return answer.build();
}

Result execute(Party party, boolean json, Request.Builder request) throws Exception {
  request.setParty(party.name).setRequestId(UUID.randomUUID().toString());
  if (!json) {
    request.setAgeMs(0); // As the Java client does. JSON is timed as curl would send it.
  }
  Result result = (Result) call(party, json, "Execute", request.build());
  if (result.getOutcome() != Result.Outcome.DONE) {
    throw new IllegalStateException(result.toString());
  }
  return result;
}

void command(Party party, String line) throws Exception {
  String[] words = (keelrow + " " + line + " --as " + party.name + " --dir " + party.folder).split(" ");
  Process process = new ProcessBuilder(words).redirectOutput(ProcessBuilder.Redirect.DISCARD).start();
  String errors = new String(process.getErrorStream().readAllBytes());
  if (process.waitFor() != 0) {
    throw new IllegalStateException(line + ": " + errors);
  }
}

Request.Builder open(Party desk) {
  var forward = Forward.newBuilder().setBuyer(End.FIRST).setIndex("T").setPublisher("hub-1").setMonth("2030-03")
      .setCutOff(2_000_000).setLots(1).setPrice(10_000).setBuyerCollateral(1000).setSellerCollateral(1000);
  return Request.newBuilder().setOpen(OpenContract.newBuilder().setPeer("trader-1")
      .setRoute(RouteChoice.newBuilder().addVia("hub-0")).setTerms(Terms.newBuilder().setForward(forward)));
}

Request.Builder mark(String id) {
  var price = Operation.newBuilder().setMark(ThreadLocalRandom.current().nextLong(10_000, 10_500));
  return Request.newBuilder().setUpdate(UpdateContract.newBuilder().setContract(id).setOperation(price));
}

Request.Builder settle(String id) {
  return Request.newBuilder().setSettle(SettleContract.newBuilder().setContract(id).setGain(0));
}

Party party(String name, String folder) {
  Home home = new Site(Path.of(folder)).homes().stream().filter(Home::isNode).findAny().orElseThrow();
  URI node = home.api().uri();
  return new Party(name, folder, node, home.operatorToken(), new KeelrowClient(node, home.operatorToken()));
}

PartySummary summary(Party party) {
  return party.client.calls().getSummary(PartyQuery.newBuilder().setParty(party.name).build());
}

/** The median and the worst, in milliseconds. The first call counts too. */
String time(int times, Work work) throws Exception {
  long[] took = new long[times];
  for (int turn = 0; turn < times; turn++) {
    long began = System.nanoTime();
    work.run(turn);
    took[turn] = Math.round((System.nanoTime() - began) / 1e6);
  }
  Arrays.sort(took);
  return "%,d (%,d)".formatted(took[times / 2], took[times - 1]);
}

void row(String... cells) {
  IO.println("| " + String.join(" | ", cells) + " |");
}
