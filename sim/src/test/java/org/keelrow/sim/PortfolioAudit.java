package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.keelrow.protocol.chain.Profile;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.command.Former;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.Side;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.rules.LeasePayment;
import org.keelrow.protocol.rules.Margin;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.rules.Lots;
import org.keelrow.rules.PortfolioOperation;
import org.keelrow.rules.PortfolioOrder;
import org.keelrow.rules.PortfolioState;
import org.keelrow.rules.PortfolioTerms;
import org.keelrow.rules.PortfolioTrade;

/**
 * Checks what each honest end of a portfolio signed and was paid against a {@link PortfolioModel}.
 */
final class PortfolioAudit {
  /** In calm weather, a signature leaves so many blocks after its party's view at most. */
  private static final int LAG = 2;

  private record Signature(int account, ContractVersion version) {}

  private final World world;
  private final Clients clients;

  /** The height at which each first left its end. */
  private final Map<Signature, Long> signedAt = new LinkedHashMap<>();

  PortfolioAudit(World world, Clients clients) {
    this.world = world;
    this.clients = clients;
  }

  void watch() {
    world.wires.gates.addFirst(
        letter -> {
          ContractVersion version =
              switch (letter.message()) {
                case ContractMessage.Propose(_, var proposal) -> proposal.version();
                case ContractMessage.Accept accept -> accept.version();
                default -> null;
              };
          if (version != null && world.plan.isHonest(letter.from())) {
            signedAt.putIfAbsent(new Signature(letter.from(), version), world.height());
          }
          return true;
        });
  }

  /** Once everything has ended. */
  void run() {
    for (ContractTerms terms : world.archive.contracts.values()) {
      if (PortfolioDesks.isOne(terms)) {
        PortfolioModel model = new PortfolioModel(world, PortfolioTerms.of(terms.params()));
        for (int end : List.of(terms.first(), terms.second())) {
          if (world.plan.isHonest(end)
              && world.host(end).views().contract(terms.address()) instanceof ContractView view
              && view.isOpened()) {
            checkEnd(end, view, model);
          }
        }
        signedAt.forEach(
            (signature, height) -> {
              ContractVersion version = signature.version;
              if (version.contract().equals(terms.address()) && !version.lease().isZero()) {
                checkSignature(signature.account, terms, version, height, model);
              }
            });
      }
    }
  }

  private void checkEnd(int end, ContractView view, PortfolioModel model) {
    Host host = world.host(end);
    ContractVersion stood = view.version();
    PortfolioState state = PortfolioState.of(stood.state());
    long sign = view.side().pick(1, -1);
    List<Event> events =
        host.events().stream().filter(event -> event.subject().equals(view.address())).toList();
    long paid = 0;
    long last = 0;
    for (LeaseTerms lease : world.archive.leases.values()) {
      if (lease.contract().equals(view.address()) && lease.parties().contains(end)) {
        long gain = new Audit(world, clients).gainFrom(end, lease);
        paid += lease.address().equals(stood.lease()) ? 0 : gain;
        last += lease.address().equals(stood.lease()) ? gain : 0;
      }
    }
    Check.WITHIN_LIMIT.that(
        -(paid + last) <= highestLimit(end, view.address(), Long.MAX_VALUE),
        "%s lost %d in %s",
        host,
        -(paid + last),
        view.address());
    long agreed = sumOfPayments(end, stood);
    Check.PAYS_ONCE.that(
        paid == sign * agreed, "%s was paid %d, and had signed for %d", host, paid, sign * agreed);
    Check.BOOKS_AGREE.that(
        amounts(events, Event.Kind.MARGIN_PAID).sum() == paid,
        "%s was paid %d, and tells of %s",
        host,
        paid,
        events);
    PortfolioModel.Book book = asStruck(host, events, agreed, state);
    PortfolioModel.Fate fate = model.fate(book);
    if (wasSettledByAgreement(view)) {
      return;
    }
    long due = sign * Math.clamp(fate.value(), -book.stakes().first(), book.stakes().second());
    Check.END_PAID.that(
        last == due, "%s was paid %d at last, and its trades give %d by %s", host, last, due, fate);
    Check.CALLS_ACT.that(
        world.defences.potPaidAt.getOrDefault(stood.lease(), Long.MAX_VALUE) >= fate.maturity()
            && Arrays.equals(
                amounts(events, Event.Kind.CLOSED_OUT).toArray(),
                fate.closedOut() ? new long[] {due} : new long[0]),
        "%s tells of %s, and the curves give %s",
        host,
        events,
        fate);
    Check.CALLS_ACT.that(
        !fate.closedOut() || amounts(events, Event.Kind.CLOSING).findAny().isPresent(),
        "%s was closed out with no word of it before: %s",
        host,
        events);
    Check.CALLS_MET.that(
        !fate.closedOut() || !couldMeetCalls(view, model, book, fate, events),
        "%s was closed out by %s: %s",
        host,
        fate,
        events);
  }

  /** The book by the trades that the end told of, each at its own price. */
  private static PortfolioModel.Book asStruck(
      Host host, List<Event> events, long paid, PortfolioState state) {
    Map<Lots.Slot, Long> lots = new TreeMap<>();
    Set<String> ids = new HashSet<>();
    long cash = -paid;
    for (Event event : events) {
      if (event.former() instanceof Former.Operation(Blob operation)) {
        PortfolioTrade trade = requireNonNull(PortfolioOperation.of(operation).order().trade());
        Check.PAYS_ONCE.that(
            trade.id().isEmpty() || ids.add(trade.id()), "%s traded twice as %s", host, trade.id());
        for (int n = 0; n < trade.months(); n++) {
          var slot = new Lots.Slot(trade.first().index(), trade.first().month() + n);
          lots.merge(slot, trade.lots(), Long::sum);
          cash -= trade.lots() * trade.price();
        }
      }
    }
    lots.values().removeIf(net -> net == 0);
    return new PortfolioModel.Book(lots, cash, state.stakes(), state.since());
  }

  /** What each version that led to the last one took out of the cash, other than by its trade. */
  private long sumOfPayments(int end, ContractVersion last) {
    long sum = 0;
    for (ContractVersion version = last; version.base() > 0; ) {
      ContractVersion base = baseOf(end, version);
      if (!base.lease().isZero()
          && PortfolioState.of(version.state()).payment() instanceof LeasePayment payment
          && !payment.equals(PortfolioState.of(base.state()).payment())) {
        sum += payment.gain();
      }
      version = base;
    }
    return sum;
  }

  private void checkSignature(
      int end, ContractTerms terms, ContractVersion version, long height, PortfolioModel model) {
    PortfolioModel.Book book = PortfolioModel.Book.of(version.state());
    Check.MARGIN_HELD.that(
        book.lots().keySet().stream()
            .allMatch(slot -> model.price(slot, book.since(), height).isPresent()),
        "%s signed for a month with no price: %s",
        world.host(end),
        book);
    long paid = sumOfPayments(end, version);
    long atRisk =
        end == terms.first() ? book.stakes().first() - paid : book.stakes().second() + paid;
    Check.WITHIN_LIMIT.that(
        atRisk <= highestLimit(end, version.contract(), height),
        "%s signed for a loss of %d",
        world.host(end),
        atRisk);
    PortfolioModel.Fate fate = model.fate(book);
    Margin margin =
        PortfolioTerms.of(terms.params())
            .rules()
            .margin(terms.params(), version.state(), world.chain.fixings, fate.maturity());
    Check.CALLS_ACT.that(
        margin.maturity() == fate.maturity() && margin.value() == fate.value(),
        "the rules give %s for %s, and the curves %s",
        margin,
        book,
        fate);
    if (version.settled()) {
      Check.CALLS_ACT.that(
          wasAskedFor(version) || height >= fate.maturity(),
          "%s settled unasked at %d, before %s",
          world.host(end),
          height,
          fate);
    } else if (version.base() > 0 && world.plan.weather() == Plan.Weather.CALM) {
      ContractVersion base = baseOf(end, version);
      if (!base.lease().isZero() && !base.state().equals(version.state())) {
        checkOperation(end, terms, PortfolioModel.Book.of(base.state()), version, height, model);
      }
    }
  }

  private void checkOperation(
      int end,
      ContractTerms terms,
      PortfolioModel.Book before,
      ContractVersion version,
      long height,
      PortfolioModel model) {
    Host host = world.host(end);
    PortfolioModel.Fate fate = model.fate(before);
    Check.CLOSES_BLIND.that(
        fate.closing() == 0 || fate.closing() > height - LAG,
        "%s signed %s at %d, in spite of %s",
        host,
        version,
        height,
        fate);
    PortfolioModel.Book after = PortfolioModel.Book.of(version.state());
    List<PortfolioOrder> approved = approvedBy(end, terms);
    long life = 30 * PortfolioTerms.of(terms.params()).day();
    Check.MARGIN_HELD.that(
        LongStream.rangeClosed(height - LAG, height)
            .anyMatch(
                at ->
                    after.since() == model.curveBy(at)
                        && at < after.since() + life
                        && (!model.isShort(after, after.since(), at)
                            || approved.stream()
                                .anyMatch(it -> it.kind() == PortfolioOrder.Kind.WAIVING))
                        && tradesFinalMonthsAtTheirPrice(version, model, at)),
        "%s signed %s at %d",
        host,
        after,
        height);
    long pays = PortfolioState.of(version.state()).paid() - paidBefore(end, version);
    Side side = end == terms.first() ? Side.FIRST : Side.SECOND;
    Check.MARGIN_HELD.that(
        side.pick(-pays, pays) < Math.max(1, before.stakes().of(side))
            || approved.contains(PortfolioOrder.MARGIN_STEP),
        "%s paid its whole stake unasked: %s",
        host,
        after);
  }

  private long paidBefore(int end, ContractVersion version) {
    return PortfolioState.of(baseOf(end, version).state()).paid();
  }

  /** Steps are not signed, so it is enough that one of a version's proposals is in order. */
  private boolean tradesFinalMonthsAtTheirPrice(
      ContractVersion version, PortfolioModel model, long height) {
    Predicate<PortfolioTrade> isInOrder =
        trade ->
            trade.slots().stream()
                .filter(slot -> model.isFinal(slot, height))
                .allMatch(
                    slot -> model.price(slot, 0, height).equals(OptionalLong.of(trade.price())));
    return requireNonNull(world.archive.steps.get(version)).stream()
        .anyMatch(
            steps ->
                steps.stream()
                    .flatMap(PortfolioAudit::orderOf)
                    .allMatch(order -> order.trade() == null || isInOrder.test(order.trade())));
  }

  /** All that the end's owner has asked for or approved. */
  private List<PortfolioOrder> approvedBy(int end, ContractTerms terms) {
    List<PortfolioOrder> orders = new ArrayList<>();
    for (Clients.Request request : clients.requests) {
      if (request.account == end
          && request.command instanceof Command.OnContract command
          && command.contract().equals(terms.address())) {
        if (command instanceof Command.Update update) {
          orders.add(PortfolioOrder.of(update.operation()));
        } else if (command instanceof Command.Decide decide
            && decide.approve()
            && request.shown != null) {
          orderOf(request.shown.step()).forEach(orders::add);
        }
      }
    }
    return orders;
  }

  private static Stream<PortfolioOrder> orderOf(Step step) {
    try {
      return Stream.of(PortfolioOperation.of(step.operation()).order());
    } catch (Malformed | Refused _) {
      return Stream.empty();
    }
  }

  /**
   * Whether nothing excuses a close-out: both ends are honest and awake, have money, room in their
   * limits, a path and time for a move, and neither owes its whole stake.
   */
  private boolean couldMeetCalls(
      ContractView view,
      PortfolioModel model,
      PortfolioModel.Book book,
      PortfolioModel.Fate fate,
      List<Event> events) {
    ContractTerms terms = view.terms();
    boolean anyRate = world.plan.rateRisePpm() >= 1_000_000;
    for (Clients.Request request : clients.requests) {
      if (request.sentIn > fate.closing()) {
        break;
      }
      boolean onIt = isAbout(request, view.address());
      anyRate |=
          onIt
              && request.isDone()
              && request.command.equals(
                  new Command.AcceptRate(view.address(), PortfolioDesks.ANY_RATE));
      if ((onIt && limitIn(request) > 0 && limitIn(request) < PortfolioDesks.AMPLE)
          || (onIt && request.command instanceof Command.WithdrawAsk)
          || (onIt
              && request.command instanceof Command.Reroute reroute
              && reroute.scope().ratePpm() != null)
          || request.command instanceof Command.CloseChannel
          || (request.command instanceof Command.Withdraw withdraw
              && withdraw.amount() > 1_000_000_00)
          || (request.command instanceof Command.SetPolicy set && !set.policy().lending().renew())
          || (request.command instanceof Command.Publish publish
              && publish.profile().offer() instanceof Profile.Offer offer
              && offer.ratePpm() > world.host(terms.first()).policy.trading().maxRatePpm())) {
        return false;
      }
    }
    return anyRate
        && world.plan.weather() == Plan.Weather.CALM
        && world.plan.cheats().isEmpty()
        && !world.plan.tight()
        && world.plan.hubAccounts().stream().noneMatch(world.plan::isPoor)
        && PortfolioTerms.of(terms.params()).grace() > world.window() + 4
        && events.stream().noneMatch(event -> event.kind() == Event.Kind.CONTRACT_DISPUTED)
        && LongStream.range(fate.called(), fate.closing())
            .map(at -> model.value(book, model.curveBy(at), at))
            .allMatch(value -> -value < book.stakes().first() && value < book.stakes().second());
  }

  private long highestLimit(int end, Hash contract, long height) {
    return clients.requests.stream()
        .filter(
            request ->
                request.account == end && request.sentIn <= height && isAbout(request, contract))
        .mapToLong(PortfolioAudit::limitIn)
        .max()
        .orElse(0);
  }

  private static boolean isAbout(Clients.Request request, Hash contract) {
    return switch (request.command) {
      case Command.Open _ -> request.contract().equals(contract);
      case Command.OnContract on -> on.contract().equals(contract);
      default -> false;
    };
  }

  private static long limitIn(Clients.Request request) {
    return switch (request.command) {
      case Command.Open open -> open.limit();
      case Command.Decide decide -> decide.limit();
      case Command.SetLimit set -> set.limit();
      default -> 0;
    };
  }

  /** The general audit checks what such a one pays. */
  private boolean wasSettledByAgreement(ContractView view) {
    return view.version().settled()
        ? wasAskedFor(view.version())
        : world.archive.releases.stream().anyMatch(release -> isAgreed(release, view));
  }

  private boolean isAgreed(Release release, ContractView view) {
    int end = view.terms().account(view.side());
    return release.lease().equals(view.version().lease()) && world.archive.hasSigned(end, release);
  }

  private boolean wasAskedFor(ContractVersion settled) {
    return world.archive.asked(settled.contract()).stream()
        .anyMatch(step -> step.kind() == Step.Kind.SETTLE && step.gain() == settled.gain());
  }

  private ContractVersion baseOf(int end, ContractVersion version) {
    return world.archive.versionsOfContract(version.contract()).stream()
        .filter(base -> base.number() == version.base() && world.archive.hasSigned(end, base))
        .findFirst()
        .orElseThrow();
  }

  private static LongStream amounts(List<Event> events, Event.Kind kind) {
    return events.stream().filter(event -> event.kind() == kind).mapToLong(Event::amount);
  }
}
