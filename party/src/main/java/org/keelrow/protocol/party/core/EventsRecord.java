package org.keelrow.protocol.party.core;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.keelrow.protocol.codec.In;
import org.keelrow.protocol.codec.Out;
import org.keelrow.protocol.command.Event;
import org.keelrow.protocol.crypto.Hash;
import org.keelrow.protocol.store.Records;

/**
 * The stored form of one flush's events. Each leaves out what those before it have said: most of
 * its number and height, the subject of the last event, and the text of the last of its kind.
 */
public final class EventsRecord {
  /**
   * It stands where the earlier form has its count of events, so an empty list reads alike in both.
   */
  private static final int BRIEF = 0;

  private static final int SAME_SUBJECT = 1;
  private static final int SAME_TEXT = 2;

  private final Map<Event.Kind, String> texts = new EnumMap<>(Event.Kind.class);
  private long nextNumber;
  private long height;
  private Hash subject = Hash.ZERO;

  private EventsRecord() {}

  public static byte[] encode(List<Event> events) {
    Out out = Records.begin(null).u8(BRIEF);
    EventsRecord record = new EventsRecord();
    events.forEach(event -> record.write(out, event));
    return out.toBytes();
  }

  /** Also reads the plain list that 0.6.0 and earlier releases wrote. */
  static List<Event> decode(byte[] value) {
    In in = new In(value);
    Records.answer(in);
    if (!in.skips(BRIEF)) {
      return in.list(Integer.MAX_VALUE, Event::read);
    }
    EventsRecord record = new EventsRecord();
    List<Event> events = new ArrayList<>();
    while (!in.isDone()) {
      events.add(record.read(in));
    }
    return events;
  }

  private void write(Out out, Event event) {
    boolean sameSubject = event.subject().equals(subject);
    boolean sameText = event.text().equals(textOf(event));
    out.u8((sameSubject ? SAME_SUBJECT : 0) | (sameText ? SAME_TEXT : 0));
    out.put(flip(event, sameSubject ? Hash.ZERO : event.subject(), sameText ? "" : event.text()));
    follow(event);
  }

  private Event read(In in) {
    long same = in.upTo(SAME_SUBJECT | SAME_TEXT);
    Event brief = Event.read(in);
    Event event =
        flip(
            brief,
            (same & SAME_SUBJECT) != 0 ? subject : brief.subject(),
            (same & SAME_TEXT) != 0 ? textOf(brief) : brief.text());
    follow(event);
    return event;
  }

  /** An exclusive or leaves only the bits that differ, and a second one undoes that. */
  private Event flip(Event event, Hash withSubject, String withText) {
    return new Event(
        event.number() ^ nextNumber,
        event.height() ^ height,
        event.kind(),
        withSubject,
        event.channel(),
        event.change(),
        event.interest(),
        event.amount(),
        withText,
        event.booking(),
        event.orEarlier(),
        event.payment(),
        event.former(),
        event.delay());
  }

  private String textOf(Event event) {
    return texts.getOrDefault(event.kind(), "");
  }

  private void follow(Event event) {
    nextNumber = event.number() + 1;
    height = event.height();
    subject = event.subject();
    texts.put(event.kind(), event.text());
  }
}
