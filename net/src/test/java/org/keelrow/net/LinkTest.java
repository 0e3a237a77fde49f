package org.keelrow.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.FileInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class LinkTest {
  @Test
  void aLinkThatDialledWithNoFileDescriptorsDialsAgain() throws Exception {
    ChildJvm.assertSucceeds(ChildJvm.start(Starved.class, 64, 256));
  }

  static final class Starved {
    private Starved() {}

    public static void main(String[] args) throws Exception {
      Semaphore frames = new Semaphore(0);
      Transport transport = new Transport(Identity.generate(), null, 1);
      Endpoint server =
          transport.listen(Address.loopback(0), _ -> true, (_, _) -> frames.release()).endpoint();
      FrameHandler greeter =
          new FrameHandler() {
            @Override
            public void onOpen(Connection connection) {
              connection.send(new byte[1]);
            }

            @Override
            public void onFrame(Connection connection, byte[] frame) {}
          };
      transport.connect(server, greeter); // Loading a class takes a descriptor too.
      frames.acquire();

      List<FileInputStream> hoard = new ArrayList<>();
      try {
        while (true) {
          hoard.add(new FileInputStream("/dev/null"));
        }
      } catch (IOException noneLeft) {
        transport.connect(server, greeter);
        Thread.sleep(500);
      }
      for (FileInputStream held : hoard) {
        held.close();
      }
      System.exit(frames.tryAcquire(20, SECONDS) ? 0 : 1);
    }
  }
}
