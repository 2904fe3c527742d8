package org.zinnia.testbed.scenario;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.testbed.scenario.Event.ProcessAction;
import org.zinnia.testbed.scenario.Event.SeatAction;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Generates a scenario file in which one cluster goes through many epochs. It is a random sequence
 * of episodes, each of which ends with all seats occupied and running. The same banks cause every
 * fork, each time with new machines, so that the checker can hold the others to every promise.
 */
public final class LifetimeGenerator {
  /** The time for an epoch change and its replay, or for starting a process and catching up. */
  private static final double RECOVERY_SECONDS = 12;

  private static final double CEREMONY_SECONDS = 18;

  /** A replica without its signer state signs again after two views. */
  private static final double REJOIN_SECONDS = 35;

  private final int replicaCount;
  private final long seed;
  private final Random random;
  private final BankSet allBanks;
  private final BankSet culprits;
  private final BankSet honestBanks;
  private final ArrayNode events = JsonNodeFactory.instance.arrayNode();
  private double timeSeconds = 5;
  private int forkCount;

  private LifetimeGenerator(int replicaCount, long seed) {
    this.replicaCount = replicaCount;
    this.seed = seed;
    random = Random.from(new SplittableRandom(seed));
    allBanks = new ClusterShape(replicaCount, 1, replicaCount, 0).getAllBanks();
    culprits = selectBanks(allBanks, 2 * Thresholds.getQuorum(replicaCount) - replicaCount);
    honestBanks = allBanks.subtract(culprits);
  }

  /** Equal arguments give the same scenario. It has at least one fork. */
  public static ObjectNode generateScenario(int replicaCount, long seed, int episodeCount) {
    return new LifetimeGenerator(replicaCount, seed).createScenario(episodeCount);
  }

  private ObjectNode createScenario(int episodeCount) {
    int forkIndex = random.nextInt(episodeCount);
    for (int index = 0; index < episodeCount; index++) {
      addEpisode(
          index == forkIndex || random.nextInt(3) == 0 ? this::addFork : this::addReplacement);
    }
    ObjectNode scenario =
        JsonNodeFactory.instance
            .objectNode()
            .put("replicas", replicaCount)
            .put("gateways", 4 * replicaCount)
            .put("accounts", 10 * replicaCount)
            .put("opening_balance", 2000);
    scenario
        .putObject("load")
        .put("rate", random.nextInt(40, 200))
        .put("duration_s", Math.ceil(timeSeconds))
        .put("warmup_s", 3)
        .put("seed", seed);
    return scenario.set("events", events);
  }

  /** Combines {@code epochChange} with a fault of one honest replica's disk or of the processes. */
  private void addEpisode(EpochChange epochChange) {
    BankSet victim = selectBanks(honestBanks, 1);
    switch (random.nextInt(5)) {
      case 0 -> {
        addProcessFault(ProcessAction.COPY_DISK, victim);
        timeSeconds += 1;
        epochChange.addEvents(victim);
        addDiskLoss(ProcessAction.RESTORE_DISK, victim);
      }
      case 1 -> {
        epochChange.addEvents(BankSet.EMPTY);
        addDiskLoss(ProcessAction.WIPE, victim);
      }
      case 2 -> {
        epochChange.addEvents(BankSet.EMPTY);
        addRestart(selectBanks(allBanks, random.nextInt(1, replicaCount + 1)));
        timeSeconds += RECOVERY_SECONDS;
      }
      default -> epochChange.addEvents(BankSet.EMPTY);
    }
  }

  /** Another honest replica may be down throughout, and then finds its epoch closed. */
  private void addReplacement(BankSet keptBanks) {
    BankSet replaced = selectBanks(allBanks.subtract(keptBanks), 1);
    boolean toleratesOfflineBank = Thresholds.getSupermajority(replicaCount) < replicaCount;
    BankSet offlineBanks =
        selectBanks(honestBanks.subtract(replaced), toleratesOfflineBank ? random.nextInt(2) : 0);
    addProcessFault(ProcessAction.KILL, replaced.union(offlineBanks));
    addSeatChange(SeatAction.REPLACE, replaced);
    if (!offlineBanks.isEmpty()) {
      addProcessFault(ProcessAction.START, offlineBanks);
      timeSeconds += RECOVERY_SECONDS;
    }
  }

  private void addFork(BankSet keptBanks) {
    // The checker finds the reveal of a hidden certificate only for the first fork.
    String mode =
        List.of("same-view", "cross-view", "hidden-certificate")
            .get(random.nextInt(forkCount++ == 0 ? 3 : 2));
    // A fork needs every replica, so an earlier step that has overrun must have ended.
    timeSeconds += RECOVERY_SECONDS / 2;
    addEvent("await-signing");
    BankSet firstSide = selectBanks(honestBanks, honestBanks.size() / 2);
    ObjectNode fork = addEvent("fork").put("mode", mode);
    addBanks(fork.putArray("malicious"), culprits);
    ArrayNode sides = fork.putArray("sides");
    addBanks(sides.addArray(), firstSide);
    addBanks(sides.addArray(), honestBanks.subtract(firstSide));
    timeSeconds += random.nextDouble(8, 12);
    addEvent("heal");
    if (mode.equals("hidden-certificate")) {
      timeSeconds += random.nextDouble(2, 5);
      addEvent("reveal");
    }
    if (random.nextBoolean()) {
      timeSeconds += random.nextDouble(0.3, 2);
      addRestart(selectBanks(honestBanks, 1));
    }
    timeSeconds += RECOVERY_SECONDS;
    addProcessFault(ProcessAction.KILL, culprits);
    BankSet first = selectBanks(culprits, random.nextInt(1, culprits.size() + 1));
    addSeatChange(SeatAction.READMIT, first);
    if (!first.equals(culprits)) {
      addSeatChange(SeatAction.READMIT, culprits.subtract(first));
    }
  }

  private void addRestart(BankSet banks) {
    addProcessFault(ProcessAction.KILL, banks);
    timeSeconds += random.nextDouble(0.1, 3);
    addProcessFault(ProcessAction.START, banks);
  }

  private void addDiskLoss(ProcessAction action, BankSet banks) {
    boolean keepsSignerState = random.nextInt(3) > 0;
    addProcessFault(action, banks).put("keep_signer_state", keepsSignerState);
    addProcessFault(ProcessAction.START, banks);
    timeSeconds += keepsSignerState ? RECOVERY_SECONDS : REJOIN_SECONDS;
  }

  private void addSeatChange(SeatAction action, BankSet banks) {
    addBanks(addEvent(Event.formatName(action)).putArray("replicas"), banks);
    timeSeconds += CEREMONY_SECONDS;
  }

  private ObjectNode addProcessFault(ProcessAction action, BankSet banks) {
    ObjectNode event = addEvent(Event.formatName(action));
    addBanks(event.putArray("replicas"), banks);
    return event;
  }

  private ObjectNode addEvent(String action) {
    return events.addObject().put("at_s", Math.rint(timeSeconds * 10) / 10).put("action", action);
  }

  private BankSet selectBanks(BankSet candidates, int count) {
    List<Integer> banks = new ArrayList<>(Arrays.stream(candidates.toArray()).boxed().toList());
    Collections.shuffle(banks, random);
    return BankSet.of(banks.stream().limit(count).mapToInt(Integer::intValue).toArray());
  }

  private static void addBanks(ArrayNode array, BankSet banks) {
    Arrays.stream(banks.toArray()).forEach(array::add);
  }

  @FunctionalInterface
  private interface EpochChange {
    /** The honest {@code keptBanks} keep their machines. */
    void addEvents(BankSet keptBanks);
  }
}
