package org.keelrow.ledger;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** Prints the logs of {@link ReplicaProcesses} when a test fails, before its folder is deleted. */
record ShowsLogs(Supplier<Path> folder) implements AfterTestExecutionCallback {
  @Override
  public void afterTestExecution(ExtensionContext context) throws IOException {
    if (context.getExecutionException().isPresent()) {
      for (Path log : Disks.files(folder.get(), "ledger-\\d+\\.log")) {
        System.err.println("==== " + log.getFileName());
        Files.copy(log, System.err);
      }
    }
  }
}
