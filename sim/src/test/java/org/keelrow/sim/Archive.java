package org.keelrow.sim;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.keelrow.protocol.chain.Answer;
import org.keelrow.protocol.chain.Item;
import org.keelrow.protocol.chain.Status;
import org.keelrow.protocol.chain.Submission;
import org.keelrow.protocol.chain.Tx;
import org.keelrow.protocol.command.Step;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.crypto.Signature;
import org.keelrow.protocol.doc.ChannelVersion;
import org.keelrow.protocol.doc.ContractTerms;
import org.keelrow.protocol.doc.ContractVersion;
import org.keelrow.protocol.doc.Cosigned;
import org.keelrow.protocol.doc.LeaseTerms;
import org.keelrow.protocol.doc.LeaseVersion;
import org.keelrow.protocol.doc.Mandate;
import org.keelrow.protocol.doc.Release;
import org.keelrow.protocol.doc.SignedLease;
import org.keelrow.protocol.doc.Thaw;
import org.keelrow.protocol.doc.Withdrawal;
import org.keelrow.protocol.message.Change;
import org.keelrow.protocol.message.ChannelMessage;
import org.keelrow.protocol.message.ContractMessage;
import org.keelrow.protocol.message.LeaseMessage;
import org.keelrow.protocol.message.Message;

/** Documents and signatures that have been seen, and what can be completed from them. */
final class Archive {
  final Map<Hash, LeaseTerms> leases = new LinkedHashMap<>();
  final Map<Hash, ContractTerms> contracts = new LinkedHashMap<>();
  final Set<Release> releases = new LinkedHashSet<>();
  final Set<Thaw> thaws = new LinkedHashSet<>();
  final Set<Withdrawal> withdrawals = new LinkedHashSet<>();

  /**
   * What each proposal of a contract version said that it adds to its base. Steps are not signed,
   * so a cheat can send one version with several lists.
   */
  final Map<ContractVersion, SequencedSet<List<Step>>> steps = new HashMap<>();

  private final IntFunction<List<Integer>> partiesOfChannel;
  private final Hash network;
  private final Set<Signature> signatures = new HashSet<>();
  private final Map<Hash, Set<LeaseVersion>> leaseVersions = new HashMap<>();
  private final Map<Hash, Set<Mandate>> mandates = new HashMap<>();
  private final Map<Integer, Set<ChannelVersion>> channelVersions = new HashMap<>();
  private final Map<Hash, Set<ContractVersion>> contractVersions = new HashMap<>();

  private final Map<Hash, Set<Step>> asked = new HashMap<>();

  Archive(IntFunction<List<Integer>> partiesOfChannel, Hash network) {
    this.partiesOfChannel = partiesOfChannel;
    this.network = network;
  }

  LeaseTerms terms(Hash lease) {
    return requireNonNull(leases.get(lease));
  }

  Set<LeaseVersion> versionsOfLease(Hash lease) {
    return leaseVersions.computeIfAbsent(lease, _ -> new LinkedHashSet<>());
  }

  Set<ChannelVersion> versionsOfChannel(int channel) {
    return channelVersions.computeIfAbsent(channel, _ -> new LinkedHashSet<>());
  }

  Set<ContractVersion> versionsOfContract(Hash contract) {
    return contractVersions.computeIfAbsent(contract, _ -> new LinkedHashSet<>());
  }

  /** What either end has asked the other for. */
  Set<Step> asked(Hash contract) {
    return asked.computeIfAbsent(contract, _ -> new LinkedHashSet<>());
  }

  List<Integer> partiesOf(int channel) {
    return partiesOfChannel.apply(channel);
  }

  boolean hasSigned(int account, Hash digest) {
    return signatures.contains(Stamps.keyOf(account).sign(digest));
  }

  boolean hasSigned(int account, Cosigned.Document document) {
    return hasSigned(account, document.digest(network));
  }

  /** An end has signed every mandated term that one of its mandates allows. */
  boolean hasSigned(int account, Hash lease, LeaseVersion version) {
    return signsByMandate(account, lease, version) && version instanceof LeaseVersion.Active term
        ? mandatesOf(account, lease, term)
            .anyMatch(
                mandate ->
                    mandate.earliest() <= term.deadline() && term.deadline() <= mandate.last())
        : hasSigned(account, version.digest(network, lease));
  }

  boolean signsByMandate(int account, Hash lease, LeaseVersion version) {
    LeaseTerms terms = version.mandated() ? leases.get(lease) : null;
    return terms != null
        && (terms.parties().getFirst() == account || terms.parties().getLast() == account);
  }

  /** The latest deadline that a party's signatures allow, if all others sign anything; or -1. */
  long latestDeadline(int account, Hash lease) {
    return versionsOfLease(lease).stream()
        .flatMap(
            version ->
                version instanceof LeaseVersion.Active term
                    ? deadlines(account, lease, term)
                    : Stream.empty())
        .reduce(-1L, Math::max);
  }

  private Stream<Long> deadlines(int account, Hash lease, LeaseVersion.Active term) {
    if (signsByMandate(account, lease, term)) {
      return mandatesOf(account, lease, term).map(Mandate::last);
    }
    return hasSigned(account, lease, term) ? Stream.of(term.deadline()) : Stream.empty();
  }

  /** An end's mandates that go with a term, whatever its deadline. */
  Stream<Mandate> mandatesOf(int end, Hash lease, LeaseVersion.Active term) {
    int position = terms(lease).parties().indexOf(end);
    return mandatesOf(lease).stream()
        .filter(
            mandate -> hasSigned(end, SignedLease.digest(network, lease, term, position, mandate)));
  }

  private Set<Mandate> mandatesOf(Hash lease) {
    return mandates.computeIfAbsent(lease, _ -> new LinkedHashSet<>());
  }

  void note(Message message) {
    switch (message) {
      case ChannelMessage.Propose(_, var proposal) -> {
        note(proposal.version(), proposal.signature());
        proposal.changes().stream()
            .map(Change::removal)
            .filter(Objects::nonNull)
            .forEach(signatures::add);
      }
      case ChannelMessage.Accept accept -> {
        note(accept.version(), accept.signature());
        signatures.addAll(accept.removals());
      }
      case ChannelMessage.Withdraw m -> note(m.withdrawal(), m.signature());
      case ContractMessage.Propose(_, var p) -> {
        note(p.version(), p.signature());
        steps.computeIfAbsent(p.version(), _ -> new LinkedHashSet<>()).add(p.changes());
      }
      case ContractMessage.Accept m -> note(m.version(), m.signature());
      case ContractMessage.Countersign m -> note(m.version(), m.signature());
      case ContractMessage.Reminder(var signed) -> {
        note(signed.body(), signed.first());
        note(signed.body(), signed.second());
      }
      case ContractMessage.Thawing m -> note(m.thaw(), m.signature());
      case ContractMessage.Request m -> {
        note(m.terms());
        asked(m.terms().address()).add(m.ask().step());
      }
      case LeaseMessage.Offer m -> note(note(m.terms()), new SignedLease(m.draft(), List.of()));
      case LeaseMessage.Signatures m -> note(note(m.terms()), m.signed());
      case LeaseMessage.Complete m -> note(note(m.terms()), m.signed());
      case LeaseMessage.Mandating m -> {
        mandatesOf(m.lease()).add(m.signed().mandate());
        signatures.add(m.signed().signature());
      }
      case LeaseMessage.Releasing m -> note(m.release(), m.signature());
      default -> {}
    }
  }

  void note(Submission submission) {
    switch (submission) {
      case Answer.OnChannel answer -> note(answer.version());
      case Answer.OnContract answer -> note(answer.version());
      case Answer.OnLease answer -> note(answer.lease(), answer.version());
      case Tx tx -> tx.items().forEach(this::note);
    }
  }

  /** By signing its thaw, both ends have agreed to a floor as if it were a version. */
  void noteFloor(Status.Contract thawed) {
    Hash digest = thawed.shown().digest(network);
    thawed.accounts().forEach(end -> note(thawed.shown(), Stamps.keyOf(end).sign(digest)));
  }

  void note(ContractTerms terms) {
    contracts.put(terms.address(), terms);
  }

  private void note(Item item) {
    switch (item) {
      case Item.ClaimChannel claim -> note(claim.version());
      case Item.WithdrawAlone ask -> note(ask.version());
      case Item.ClaimLease claim -> note(note(claim.terms()), claim.version());
      case Item.LeaseNotice notice -> note(notice.terms());
      case Item.ContractNotice notice ->
          note(new Item.ClaimContract(notice.terms(), notice.version()));
      case Item.ClaimContract claim -> {
        note(claim.terms());
        note(claim.version());
      }
      case Item.HandOff handOff -> note(note(handOff.terms()), handOff.version());
      case Item.FastHandOff handOff -> note(handOff.terms());
      case Item.ClaimPot claim -> note(claim.lease(), claim.version());
      case Item.Withdraw withdraw -> note(withdraw.withdrawal());
      case Item.ThawContract thaw -> note(thaw.thaw());
      case Item.ReleasePot release -> note(release.release());
      default -> {}
    }
  }

  private Hash note(LeaseTerms terms) {
    Hash address = terms.address();
    leases.put(address, terms);
    return address;
  }

  private void note(Hash lease, @Nullable SignedLease signed) {
    if (signed != null) {
      versionsOfLease(lease).add(signed.version());
      signatures.addAll(signed.signatures());
      mandatesOf(lease).addAll(signed.mandates());
    }
  }

  private void note(@Nullable Cosigned<?> signed) {
    if (signed != null) {
      note(signed.body(), signed.first());
      signatures.add(signed.second());
    }
  }

  private void note(Cosigned.Document document, Signature signature) {
    signatures.add(signature);
    switch (document) {
      case ChannelVersion version -> versionsOfChannel(version.channel()).add(version);
      case ContractVersion version -> versionsOfContract(version.contract()).add(version);
      case Thaw thaw -> thaws.add(thaw);
      case Release release -> releases.add(release);
      case Withdrawal withdrawal -> withdrawals.add(withdrawal);
      default -> throw new IllegalArgumentException("unknown document " + document);
    }
  }
}
