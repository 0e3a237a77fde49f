package org.keelrow.node.api.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.keelrow.api.v1.ErrorCode;
import org.keelrow.api.v1.Request;
import org.keelrow.node.Host;
import org.keelrow.protocol.codec.Blob;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.ContractView;
import org.keelrow.protocol.command.MarkTrace;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.party.Views;

/** Lets a contract's reference stand for its id. */
public final class ContractNames {
  private static final int ID_DIGITS = 64;

  /** Longer than a client's id may be, so that the two never meet. */
  private static final String ID_PREFIX = "reference/".repeat(11);

  private ContractNames() {}

  /** Every mark asks this, and a pattern would cost it as much as all its other checks. */
  public static boolean isId(String name) {
    int digits = 0;
    while (digits < name.length() && HexFormat.isHexDigit(name.charAt(digits))) {
      digits++;
    }
    return digits == ID_DIGITS && name.length() == ID_DIGITS;
  }

  public static boolean hasReference(Request request) {
    String name = nameIn(request);
    return !name.isEmpty() && !isId(name);
  }

  /** Whether a request under this id has named its contract by a reference. */
  public static boolean hasResolved(String requestId, Views views) {
    return views.knows(ID_PREFIX + requestId);
  }

  /** The reference stood for no single contract when its request was first tried. */
  public static final class Unclear extends Exception {
    private static final long serialVersionUID = 1;

    Unclear(ApiError why) {
      super(why);
    }

    public ApiError why() {
      return (ApiError) requireNonNull(getCause());
    }
  }

  /**
   * The same request with the contract's id. What the reference first stands for is saved under an
   * id of its own, so that every try means the same contract whatever has opened since. It blocks.
   *
   * @param unopened the contract that it means though the party does not have it yet, or zero
   * @param reader gives the command of a request that has an id
   */
  public static Request resolve(
      Request request, Host host, int account, Hash unopened, Function<Request, Command> reader)
      throws Unclear {
    Hash now = Hash.ZERO;
    ApiError unclear =
        new ApiError(
            ErrorCode.NOT_FOUND,
            "no single contract had this reference when this request was first tried");
    try {
      now = unopened.isZero() ? meaning(request, host.views(account), reader) : unopened;
    } catch (ApiError refused) {
      unclear = refused;
    }
    Views views = host.views(account);
    if (!now.isZero()
        && !hasResolved(request.getRequestId(), views)
        && !views.knows(request.getRequestId())) {
      // Bad input must not use up its id.
      var _ = reader.apply(withId(request, now));
    }
    Command first = firstMeaning(request, now);
    Hash contract =
        new Notes(host, account).save(ID_PREFIX + request.getRequestId(), first).subject();
    if (contract.isZero()) {
      throw new Unclear(unclear);
    }
    return withId(request, contract);
  }

  /** The request with the id that an earlier try has saved for its reference, if one has. */
  public static Optional<Request> asResolved(Request request, Views views) {
    long digest = Views.digestOf(firstMeaning(request, Hash.ZERO));
    return views.outcome(ID_PREFIX + request.getRequestId(), digest, Hash.ZERO)
                instanceof Reply.Done saved
            && !saved.subject().isZero()
        ? Optional.of(withId(request, saved.subject()))
        : Optional.empty();
  }

  /** Whether a contract under the mark's reference has taken it, or may have forgotten it. */
  public static boolean mayHaveMarked(Request request, Views views) {
    try {
      return hasReference(request) && marked(request, views).isPresent();
    } catch (ApiError tooOld) {
      return true;
    }
  }

  private static Command.FirstMeaning firstMeaning(Request request, Hash contract) {
    return new Command.FirstMeaning(
        request.getRequestId(), contract, new Blob(nameIn(request).getBytes(UTF_8)));
  }

  /** A request that the party knows already, by the id or from an older release, keeps its own. */
  private static Hash meaning(Request request, Views views, Function<Request, Command> reader) {
    String reference = nameIn(request);
    List<Hash> known = new ArrayList<>();
    if (views.knows(request.getRequestId())) {
      views.contractsUnder(
          reference,
          Hash.ZERO,
          view ->
              !(reader.apply(withId(request, view.address())) instanceof Command.Once command
                  && views.outcome(request.getRequestId(), Views.digestOf(command), Hash.ZERO)
                      != null
                  && known.add(view.address())));
    }
    if (!known.isEmpty()) {
      return known.getFirst();
    }
    try {
      // An asker chooses its asks' ids, and could use one again in a later offer under the
      // reference.
      return find(views, reference, request.getDecide().getApprove()).address();
    } catch (ApiError unclear) {
      return marked(request, views).orElseThrow(() -> unclear);
    }
  }

  /** Which of several contracts under the reference has taken this mark. */
  private static Optional<Hash> marked(Request request, Views views) {
    if (!MarkAges.mayBeMark(request)) {
      return Optional.empty();
    }
    Map<MarkTrace, Hash> traces = new EnumMap<>(MarkTrace.class);
    views.contractsUnder(
        nameIn(request),
        Hash.ZERO,
        view -> {
          traces.put(views.traceOf(request.getRequestId(), view.address()), view.address());
          return !traces.containsKey(MarkTrace.FOUND);
        });
    Hash found = traces.get(MarkTrace.FOUND);
    if (found == null
        && traces.containsKey(MarkTrace.MAYBE_DROPPED)
        && MarkAges.mayBeForgotten(request, views)) {
      throw new ApiError(
          ErrorCode.TOO_OLD,
          "too old to tell whether this mark was applied, and several contracts have had its"
              + " reference; read the contract, and mark it by its id under a new request id");
    }
    return Optional.ofNullable(found);
  }

  private static Request withId(Request request, Hash contract) {
    String id = contract.toString();
    Request.Builder named = request.toBuilder();
    switch (request.getCommandCase()) {
      case UPDATE -> named.getUpdateBuilder().setContract(id);
      case SETTLE -> named.getSettleBuilder().setContract(id);
      case REROUTE -> named.getRerouteBuilder().setContract(id);
      case ACCEPT_RATE -> named.getAcceptRateBuilder().setContract(id);
      case DECIDE -> named.getDecideBuilder().setContract(id);
      case WITHDRAW_ASK -> named.getWithdrawAskBuilder().setContract(id);
      case SET_LIMIT -> named.getSetLimitBuilder().setContract(id);
      case FREEZE -> named.getFreezeBuilder().setContract(id);
      default -> named.getHandOffBuilder().setId(id);
    }
    return named.build();
  }

  /**
   * A trade that failed to open is usually offered again under the same reference, so failed
   * contracts count only if there is no other, or if {@code withFailed}.
   */
  public static ContractView find(Views views, String reference, boolean withFailed) {
    Inputs.require(!reference.isEmpty(), "id is required");
    List<ContractView> failed = new ArrayList<>();
    List<ContractView> others = new ArrayList<>();
    views.contractsUnder(
        reference,
        Hash.ZERO,
        view -> {
          List<ContractView> like =
              view.phase() == ContractView.Phase.FAILED && !withFailed ? failed : others;
          if (like.size() < 2) {
            like.add(view);
          }
          return others.size() < 2;
        });
    List<ContractView> found = others.isEmpty() ? failed : others;
    Inputs.require(
        found.size() < 2,
        "more than one contract has the reference " + Inputs.quoted(reference) + "; give its id");
    if (found.isEmpty()) {
      throw new ApiError(
          ErrorCode.NOT_FOUND,
          "this party has no contract with the id or reference " + Inputs.quoted(reference));
    }
    return found.getFirst();
  }

  private static String nameIn(Request request) {
    return switch (request.getCommandCase()) {
      case UPDATE -> request.getUpdate().getContract();
      case SETTLE -> request.getSettle().getContract();
      case REROUTE -> request.getReroute().getContract();
      case ACCEPT_RATE -> request.getAcceptRate().getContract();
      case DECIDE -> request.getDecide().getContract();
      case WITHDRAW_ASK -> request.getWithdrawAsk().getContract();
      case SET_LIMIT -> request.getSetLimit().getContract();
      case FREEZE -> request.getFreeze().getContract();
      case HAND_OFF -> request.getHandOff().getId();
      default -> "";
    };
  }
}
