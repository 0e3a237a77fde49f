package org.keelrow.protocol.party;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.keelrow.protocol.command.Command;
import org.keelrow.protocol.command.Reply;
import org.keelrow.protocol.party.core.MachineContext;
import org.keelrow.protocol.store.Records;
import org.keelrow.protocol.store.Write;

/**
 * Deletes live records that the archive holds, or puts them back. It leaves any that has changed
 * since, or is in use.
 */
record PackedDrops(MachineContext c, Router machines) {
  Reply.Done drop(Command.DropPacked command) {
    for (List<Write> group : command.groups()) {
      if (group.stream().allMatch(this::mayGo)) {
        group.forEach(record -> c.outbox.write(new Write(record.key(), null)));
      }
    }
    c.journal.noteCount(); // So that a start reads no events but the last.
    return Reply.Done.with(c.height());
  }

  /** A record's companions go first, so that no reader finds it without them. */
  Reply.Done putBack(Command.Unpack command) {
    for (List<Write> group : command.groups()) {
      if (group.stream().allMatch(this::isUnchanged)) {
        group.reversed().forEach(c.outbox::write);
      }
    }
    return Reply.Done.with(c.height());
  }

  private boolean mayGo(Write record) {
    return isUnchanged(record)
        && (Records.kind(record.key()) != Records.Kind.LEASE
            || machines.leases.mayLeave(Records.address(record.key())));
  }

  /** A record that is in memory may have a change that is not saved yet. */
  private boolean isUnchanged(Write record) {
    byte[] key = record.key();
    return switch (Records.kind(key)) {
      case EVENTS, TERMS -> true;
      case REQUEST ->
          c.requests.table.peek(ByteBuffer.wrap(Records.id(key)).getLong()) == null
              && isStored(record);
      case CONTRACT -> !machines.contracts.isInMemory(Records.address(key)) && isStored(record);
      case LEASE -> !machines.leases.isInMemory(Records.address(key)) && isStored(record);
      default -> false;
    };
  }

  private boolean isStored(Write record) {
    return Arrays.equals(record.value(), c.saved.get(record.key()));
  }
}
