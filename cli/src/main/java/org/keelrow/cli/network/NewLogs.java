package org.keelrow.cli.network;

import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.keelrow.cli.text.Screen;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.RunLock;
import org.keelrow.deploy.Site;
import org.keelrow.deploy.Supervisor;
import org.keelrow.net.ConfigException;
import org.keelrow.net.DataFolder;
import org.keelrow.node.NodeData;
import org.keelrow.protocol.codec.Malformed;

/** Gives nodes that have never run a new leave to begin their logs, which no start does. */
final class NewLogs {
  private NewLogs() {}

  /** Only for an operator who says that they have never run, since no disk can show that. */
  static void letBegin(Site site, Screen screen) {
    for (Home home : site.homes()) {
      if (home.isNode()) {
        try {
          letBegin(site, home, screen);
        } catch (ConfigException | Malformed wrongFile) {
          // It must not keep the other processes down.
          screen.note(home.name() + " is left as it is: " + wrongFile.getMessage());
        }
      }
    }
  }

  private static void letBegin(Site site, Home node, Screen screen) {
    NodeData data = new NodeData(node.config().data());
    Instant now = Instant.now();
    boolean runs = DataFolder.isInUse(data.folder());
    // A process keeps the leave that it started with.
    if (data.unbegunLog().filter(note -> !(runs ? note : note.asOf(now)).isFinal()).isEmpty()) {
      return;
    }
    List<String> before = RunLock.lastStarted(node);
    Optional<ProcessHandle> running = RunLock.process(site, node);
    running.ifPresent(RunCommands::end);
    data.renewLeave(now);
    screen.note(node.name() + " begins with no records, unless its keepers have some.");
    if (running.isPresent()) {
      RunLock.hurry(node);
      Background.await(
          () -> !RunLock.lastStarted(node).equals(before),
          Supervisor.LONGEST_PAUSE,
          node.name() + " has not been started again. The output of 'keelrow run' says why.");
    }
  }
}
