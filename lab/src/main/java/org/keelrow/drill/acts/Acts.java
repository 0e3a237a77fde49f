package org.keelrow.drill.acts;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.keelrow.drill.audit.Audit;
import org.keelrow.drill.audit.Exports;
import org.keelrow.drill.run.DrillException;
import org.keelrow.drill.run.Hooks;
import org.keelrow.drill.run.Run;
import org.keelrow.drill.run.Testbed;
import org.keelrow.drill.run.Threads;
import org.keelrow.drill.scenario.Act;

/** Prepares and performs a scenario's acts. */
public final class Acts implements Hooks {
  /** How many times documents are collected between time 0 and an act. */
  private static final int COLLECTIONS = 8;

  /** A stale claim that is due within so many seconds of a {@code dispute_all} goes first. */
  private static final double SAME_TIME_S = 1;

  private final Run run;

  /** By identity, because a file may have the same act twice. */
  private final IdentityHashMap<Act, Play> plays = new IdentityHashMap<>();

  private final Map<Play, Play.Score> scores = new ConcurrentHashMap<>();

  public Acts(Run run, Audit audit, Testbed network) {
    this.run = run;
    Exports exports =
        new Exports(
            party -> run.client(party).calls().withDeadlineAfter(5, TimeUnit.SECONDS),
            Duration.ZERO);
    Stage stage = new Stage(run, audit.ledger(), audit.misconduct(), exports, network);
    List<Act> acts = run.scenario().acts();
    for (Act act : acts) {
      switch (act.kind()) {
        case STALE_CHANNELS, HUB_CHEATS -> plays.put(act, new StaleChannels(stage, act));
        case STALE_CONTRACTS -> plays.put(act, new StaleContracts(stage, act));
        case STALE_HANDOFFS -> plays.put(act, new StaleHandOffs(stage, act));
        case HALF_SIGNED -> plays.put(act, new HalfSigned(stage, act));
        case CLAIM_LIVE -> plays.put(act, new ClaimLive(stage, act));
        case CHALLENGE_POTS -> plays.put(act, new ChallengePots(stage, act));
        case PARK_DEPOSITS -> plays.put(act, new ParkDeposits(stage, act));
        case SPAM -> plays.put(act, new Spam(stage, act));
        case DISPUTE_ALL, WITHHOLD -> {}
      }
    }
    acts.stream()
        .filter(act -> act.kind() == Act.Kind.DISPUTE_ALL)
        .forEach(act -> plays.put(act, new DisputeAll(stage, act, rivalsOf(act))));
  }

  @Override
  public void beforeTimeZero() {
    plays.values().forEach(Play::collect);
  }

  @Override
  public void atTimeZero() {
    plays.forEach(
        (act, play) ->
            run.threads()
                .start(
                    "collector",
                    () -> {
                      for (int round = 1; round < COLLECTIONS; round++) {
                        Threads.sleepUntil(run.nanosAt(act.atS() * round / COLLECTIONS));
                        if (System.nanoTime() - run.nanosAt(act.atS()) < 0) {
                          play.collect();
                        }
                      }
                    }));
  }

  /** Withholding is done to the hub's connections, and not here. */
  @Override
  public void perform(Act act) {
    Play play = plays.get(act);
    if (play == null) {
      return;
    }
    Play.Score score = play.perform();
    if (score.tried() == 0) {
      throw new DrillException(
          "The act " + act.kind() + " at " + act.atS() + " s found nothing to try.");
    }
    scores.put(play, score);
    run.log(
        "act %s tried %d things, and the ledger took %d"
            .formatted(act.kind(), score.tried(), score.taken()));
  }

  @Override
  public void report(ObjectNode report) {
    ArrayNode entries = report.putArray("acts");
    for (Act act : run.scenario().acts()) {
      ObjectNode entry = entries.addObject().put("do", act.kind().toString());
      Play play = plays.get(act);
      if (play != null && scores.get(play) instanceof Play.Score(int tried, int taken)) {
        entry.put("tried", tried).put("taken", taken);
      }
    }
  }

  private List<StaleChannels> rivalsOf(Act disputeAll) {
    return run.scenario().acts().stream()
        .filter(
            act ->
                Objects.equals(act.hub(), disputeAll.hub())
                    && Math.abs(act.atS() - disputeAll.atS()) <= SAME_TIME_S)
        .map(plays::get)
        .filter(StaleChannels.class::isInstance)
        .map(StaleChannels.class::cast)
        .toList();
  }
}
