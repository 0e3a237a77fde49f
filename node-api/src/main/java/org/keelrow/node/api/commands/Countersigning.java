package org.keelrow.node.api.commands;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.TextFormat;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import org.keelrow.api.v1.AccessToken.Role;
import org.keelrow.api.v1.AuditEntry;
import org.keelrow.api.v1.Contract;
import org.keelrow.api.v1.ContractAsk;
import org.keelrow.api.v1.PartyPolicy;
import org.keelrow.api.v1.ProposalList;
import org.keelrow.api.v1.Request;
import org.keelrow.api.v1.WaitingProposal;
import org.keelrow.node.api.access.Access;
import org.keelrow.node.api.access.Askers;
import org.keelrow.node.api.access.Audit;
import org.keelrow.node.api.access.Caller;
import org.keelrow.node.api.access.Share;
import org.keelrow.node.api.access.Tokens;
import org.keelrow.node.api.common.ApiError;
import org.keelrow.node.api.common.ApiJson;
import org.keelrow.node.api.common.Inputs;
import org.keelrow.node.api.common.Notes;
import org.keelrow.node.api.common.QueryThreads;
import org.keelrow.protocol.codec.Malformed;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Proposal;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.rules.Refusal;
import org.keelrow.protocol.rules.Refused;
import org.keelrow.protocol.store.StoreClosed;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows approvers what waits, and starts what they approve. The party decides who may. */
public final class Countersigning implements AutoCloseable {
  /** An approval is done once it is saved, but it waits this long for what it has started. */
  private static final long LONGEST_WAIT_MS = 10_000;

  private static final Logger LOG = LoggerFactory.getLogger(Countersigning.class);

  private final Commands commands;
  private final Access access;
  private final Tokens tokens;
  private final Audit audit;
  private final ApprovedRequests approved;

  /** The bound on proposals is the real one. */
  private final Share share = Share.ofHeap(0);

  Countersigning(Commands commands, Access access, Tokens tokens, Audit audit) {
    this.commands = commands;
    this.access = access;
    this.tokens = tokens;
    this.audit = audit;
    this.approved = new ApprovedRequests(access, this::startApproved);
  }

  /** From now on it starts again what is approved and has not happened. */
  public void start() {
    approved.start();
  }

  @Override
  public void close() {
    approved.close();
  }

  /**
   * Blocks.
   *
   * @param contracts gives one by its id
   */
  public ProposalList list(int account, Function<String, Contract> contracts) {
    ProposalList.Builder list = ProposalList.newBuilder();
    for (Proposal proposal : waiting(account)) {
      AuditEntry asked = askedIn(proposal);
      WaitingProposal.Builder shown =
          list.addProposalsBuilder()
              .setId(proposal.code())
              .setToken(proposal.token())
              .setLabel(
                  tokens.anyWithId(proposal.token()) instanceof Caller by
                      ? by.token().getLabel()
                      : "")
              .setAction(asked.getAction())
              .setRequestId(asked.getRequest().getRequestId())
              .setText(asked.getDetail())
              .setRequestJson(asked.hasRequest() ? ApiJson.of(asked.getRequest()) : "")
              .setContract(asked.getContract())
              .setExpiresAt(proposal.expiry())
              .setApprovedBy(proposal.approver());
      if (proposal.cents() < Proposal.UNWEIGHED) {
        shown.setAtRisk(proposal.cents());
      }
      if (!asked.getContract().isEmpty()) {
        addContext(shown, asked.getRequest(), contracts);
      }
    }
    return list.build();
  }

  /**
   * A request on a contract does not say what that is, and a decision does not say on what. The
   * decision can happen only while its ask lasts.
   */
  private static void addContext(
      WaitingProposal.Builder shown, Request request, Function<String, Contract> contracts) {
    Contract contract;
    try {
      contract = contracts.apply(shown.getContract());
    } catch (ApiError gone) {
      shown.setText(shown.getText() + gone.detail() + "\n");
      return;
    }
    Contract.Builder context =
        Contract.newBuilder()
            .setReference(contract.getReference())
            .setFirst(contract.getFirst())
            .setSecond(contract.getSecond())
            .setEnd(contract.getEnd())
            .setTerms(contract.getTerms());
    for (ContractAsk ask : contract.getAsksList()) {
      if (request.hasDecide() && ask.getId() == request.getDecide().getAsk()) {
        context.addAsks(ask);
        shown.setExpiresAt(Math.min(shown.getExpiresAt(), ask.getExpiry()));
      }
    }
    String fields = TextFormat.printer().printToString(context).indent(2);
    shown.setText(shown.getText() + "on the contract {\n" + fields + "}\n");
  }

  /** Approvers must be able to approve, or the guard could never be changed again. */
  void checkApprovers(int account, PartyPolicy change) {
    for (String id : change.getSecondApproval().getApproversList()) {
      Inputs.require(
          tokens.anyWithId(id) instanceof Caller named
              && !named.isStopped()
              && named.token().getRole() == Role.ADMIN
              && named.token().getParty().equals(access.names().nameOf(account)),
          "approvers: " + Inputs.quoted(id) + " is not the id of an admin token of this party");
    }
  }

  /**
   * The callback gets one reply, on any thread.
   *
   * @param party gives the decision to the party
   */
  void submit(
      Commands.Accepted decision,
      BiConsumer<Command, Consumer<Reply>> party,
      Consumer<Reply> callback) {
    inTheBackground(
        callback,
        () -> {
          String code = decision.request().getCountersign().getProposal();
          // Once it is approved, its asker's next repeat may take it away.
          Proposal proposal =
              waiting(decision.account()).stream()
                  .filter(one -> one.code().equals(code))
                  .findAny()
                  .orElse(null);
          party.accept(
              new Command.Countersign(
                  code,
                  decision.request().getCountersign().getApprove(),
                  proposal != null && Caller.hasEnded(tokens.anyWithId(proposal.token()))),
              reply -> {
                if (proposal != null && reply instanceof Reply.Done done) {
                  inTheBackground(callback, () -> follow(decision, proposal, done, callback));
                } else {
                  callback.accept(reply);
                }
              });
        });
  }

  private void follow(
      Commands.Accepted decision, Proposal proposal, Reply.Done done, Consumer<Reply> callback) {
    boolean approves = decision.request().getCountersign().getApprove();
    // A repeat is done too, under any token, and so is the approval of what is approved.
    if (!approves || (!proposal.isApproved() && isNowApprovedBy(decision, proposal))) {
      record(decision, proposal);
    }
    if (!approves || !canStart(proposal)) {
      callback.accept(done);
      return;
    }
    approved.onApproval(decision.account());
    var _ =
        start(decision.account(), proposal)
            .completeOnTimeout(
                Commands.waitElapsed(),
                Math.min(LONGEST_WAIT_MS, decision.waitMs() / 2),
                TimeUnit.MILLISECONDS)
            .thenAccept(started -> callback.accept(done.having(started)));
  }

  /** As it is saved, with any approver that has ended. One that is gone has been taken. */
  private boolean isNowApprovedBy(Commands.Accepted decision, Proposal proposal) {
    List<Proposal> saved = new ArrayList<>();
    new Notes(access.host(), decision.account()).proposals(saved::add);
    return saved.stream()
        .filter(one -> one.code().equals(proposal.code()))
        .allMatch(one -> one.approver().equals(decision.caller().token().getId()));
  }

  private void record(Commands.Accepted decision, Proposal proposal) {
    AuditEntry asked = askedIn(proposal);
    Caller asker = tokens.anyWithId(proposal.token());
    boolean approves = decision.request().getCountersign().getApprove();
    String party = access.names().nameOf(decision.account());
    audit.done(
        decision.caller(),
        AuditEntry.newBuilder()
            .setParty(party)
            .setAction(approves ? "approved" : "rejected")
            .setRequestId(asked.getRequest().getRequestId())
            .setDetail(
                "proposal %s of token %s (%s)%s: %s %s"
                    .formatted(
                        proposal.code(),
                        proposal.token(),
                        asker == null ? "" : asker.token().getLabel(),
                        new Askers(access.host()).hasTheFiles(decision.caller(), decision.request())
                            ? ", by a file on the node"
                            : "",
                        asked.getAction(),
                        String.join(" ", asked.getDetail().lines().map(String::strip).toList()))));
  }

  /** What the host does itself, such as making a token, is asked for again. */
  private boolean canStart(Proposal proposal) {
    return askedIn(proposal).hasRequest() && !Caller.hasEnded(tokens.anyWithId(proposal.token()));
  }

  /** Under the token that asked. Blocks, and then gives the party's reply when that comes. */
  private CompletableFuture<Reply> start(int account, Proposal proposal) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    Request request =
        askedIn(proposal).getRequest().toBuilder().setParty(access.names().nameOf(account)).build();
    if (tokens.anyWithId(proposal.token()) instanceof Caller asker) {
      Try attempt =
          commands.submit(commands.acceptByReference(asker, request), share, reply::complete);
      var _ = reply.thenRun(attempt::leave);
    }
    return reply;
  }

  /** Says whether any is left to look after. */
  private boolean startApproved(int account) {
    List<Proposal> left;
    try {
      left = waiting(account).stream().filter(one -> one.isApproved() && canStart(one)).toList();
    } catch (Refused | StoreClosed notServing) {
      return true;
    }
    for (Proposal proposal : left) {
      if (!commands.tries().isUnderWay(account, askedIn(proposal).getRequest().getRequestId())) {
        try {
          var _ = start(account, proposal);
        } catch (ApiError refusedForNow) {
          LOG.debug("An approved request could not be started: {}", refusedForNow.detail());
        }
      }
    }
    return !left.isEmpty();
  }

  /** The decision may have been saved, so no failure here is final. */
  private static void inTheBackground(Consumer<Reply> callback, Runnable work) {
    var _ =
        QueryThreads.start(
            () -> {
              try {
                work.run();
              } catch (RuntimeException failure) {
                callback.accept(new Reply.Failed(Refusal.NOT_READY, ApiError.of(failure).detail()));
              }
              return true;
            });
  }

  private List<Proposal> waiting(int account) {
    List<Proposal> all = new ArrayList<>();
    new Notes(access.host(), account).proposals(all::add);
    long height = access.host().health().height();
    all.removeIf(one -> one.expiry() < height);
    all.replaceAll(one -> hasLostItsApproval(account, one) ? one.approvedBy("") : one);
    all.sort(Comparator.comparingLong(Proposal::expiry));
    return all;
  }

  /** As the party will find when it is next asked. */
  private boolean hasLostItsApproval(int account, Proposal proposal) {
    return proposal.isApproved()
        && Caller.hasEnded(tokens.anyWithId(proposal.approver()))
        && !commands.tries().isUnderWay(account, askedIn(proposal).getRequest().getRequestId());
  }

  private static AuditEntry askedIn(Proposal proposal) {
    try {
      return AuditEntry.parseFrom(proposal.asked().bytes());
    } catch (InvalidProtocolBufferException damaged) {
      throw new Malformed("a proposal's record is damaged: " + damaged.getMessage());
    }
  }
}
