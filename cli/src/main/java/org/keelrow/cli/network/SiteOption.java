package org.keelrow.cli.network;

import java.nio.file.Path;
import org.keelrow.cli.text.Failure;
import org.keelrow.deploy.Home;
import org.keelrow.deploy.Site;
import picocli.CommandLine.Option;

/** The folder that holds this machine's share of a network. */
public final class SiteOption {
  private static final String USUAL = ".keelrow";

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      order = 90,
      defaultValue = "${env:KEELROW_DIR:-" + USUAL + "}",
      description = "This machine's network folder. Default: .keelrow, or $KEELROW_DIR")
  private Path folder;

  /** Whether it is the folder that is used when none is named. */
  boolean isUsual() {
    return folder.equals(Path.of(USUAL));
  }

  /** It may not exist yet. */
  public Site any() {
    return new Site(folder);
  }

  public Site existing() {
    Site site = any();
    if (!site.exists()) {
      throw Failure.refused(
          "There is no network in %s. Start one with 'keelrow up --new', or name its folder with --dir."
              .formatted(site.folder()));
    }
    return site;
  }

  public Home node(String name) {
    Home home = home(name);
    if (home.config().node() == null) {
      throw Failure.refused(name + " is not a node.");
    }
    return home;
  }

  public Home home(String process) {
    return existing().homes().stream()
        .filter(home -> home.name().equals(process))
        .findAny()
        .orElseThrow(
            () -> Failure.refused(any().folder() + " has no process called " + process + "."));
  }
}
