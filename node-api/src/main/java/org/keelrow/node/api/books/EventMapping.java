package org.keelrow.node.api.books;

import org.keelrow.api.v1.LeaseTerm;
import org.keelrow.api.v1.PartyEvent;
import org.keelrow.node.api.common.BlockClock;
import org.keelrow.node.api.common.Names;
import org.keelrow.protocol.chain.Payment;
import org.keelrow.protocol.command.Booking;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.doc.LeaseVersion;

/** Shows events in the schema's terms. One thread uses it, for one page. */
public final class EventMapping {
  private final Names names;
  private final EventTimes times;

  /** An estimate would make one event read differently each time. */
  private final boolean timed;

  public EventMapping(Names names, BlockClock clock) {
    this.names = names;
    this.times = new EventTimes(clock);
    this.timed = clock.times().of(0, clock.blockMs()).isPresent();
  }

  public PartyEvent show(Event event) {
    PartyEvent.Builder shown =
        PartyEvent.newBuilder()
            .setNumber(event.number())
            .setHeight(event.height())
            .setTime(timed ? times.of(event) : "")
            .setKind(PartyEvent.Kind.valueOf(event.kind().name()))
            .setSubject(event.subject().isZero() ? "" : event.subject().toString())
            .setChange(event.change())
            .setInterest(event.interest())
            .setAmount(event.amount())
            .setText(event.text())
            .setOrEarlier(event.orEarlier());
    if (event.payment() instanceof Payment payment) {
      shown.setPayment(show(payment));
    }
    Booking booking = event.booking();
    if (booking != null) {
      shown.setTrade(show(booking));
    }
    return (event.channel() == Event.LEDGER ? shown : shown.setChannel(event.channel())).build();
  }

  private PartyEvent.Payment.Builder show(Payment payment) {
    var shown =
        PartyEvent.Payment.newBuilder()
            .setFrom(names.ref(payment.from()))
            .setTo(names.ref(payment.to()))
            .setNumber(payment.number())
            .setAmount(payment.amount())
            .setReference(payment.reference());
    return switch (payment.kind()) {
      case TRANSFER, REDEMPTION_ASKED -> shown;
      case ISSUED -> shown.clearReference().setBankReference(payment.reference());
      case REDEEMED -> shown.setBankReference(payment.note());
      case REDEMPTION_RETURNED, SIGNATURE_REFUSED -> shown.setReason(payment.note());
    };
  }

  private PartyEvent.Trade.Builder show(Booking booking) {
    PartyEvent.Trade.Builder trade =
        PartyEvent.Trade.newBuilder()
            .setContract(booking.contract().toString())
            .setReference(booking.reference())
            .setCounterparty(names.ref(booking.counterparty()))
            .setGain(booking.gain());
    LeaseVersion.Active term = booking.endedTerm();
    if (term != null) {
      LeaseTerm.Builder shown = trade.getEndedTermBuilder();
      shown.setNumber(term.number()).setFrom(term.from()).setDeadline(term.deadline());
      term.loans().forEach(loan -> shown.addRatesPpm(loan.ratePpm()).addAccrued(loan.accrued()));
    }
    return trade;
  }
}
