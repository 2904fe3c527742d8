package org.zinnia.testbed.scenario;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.adversary.MisbehaviorMode;

/** Reads the {@code events} of a scenario. */
record EventParser(ClusterShape shape, LoadProfile load) {
  private enum Action {
    KILL,
    STOP,
    START,
    PAUSE,
    RESUME,
    WIPE,
    COPY_DISK,
    RESTORE_DISK,
    PARTITION,
    HEAL,
    DELAY,
    DELAY_SYNCS,
    LIMIT_CPU,
    CHANGE_LOAD,
    SEND_FILE,
    LEAD,
    PHASE,
    BLOCK_UDP,
    FORK,
    REVEAL,
    STAGE,
    UPGRADE,
    AWAIT_SIGNING,
    AWAIT_FORK,
    MISBEHAVE,
    READMIT,
    REPLACE
  }

  List<Scenario.TimedEvent> readEvents(JsonFields field) {
    List<Scenario.TimedEvent> events = new ArrayList<>(field.readList(this::readTimedEvent));
    events.sort(Comparator.comparingDouble(Scenario.TimedEvent::atSeconds));
    boolean hasHiddenCertificate = false;
    Machines machines = Machines.createInitial(shape);
    for (Scenario.TimedEvent timed : events) {
      if (timed.event() instanceof Event.ChangeSeats change) {
        for (int replica : machines.getCurrent(change.replicas()).toArray()) {
          field.require(
              replica + shape.replicaCount() < Ids.MAXIMUM_BANK_COUNT,
              "gives bank %d a replica number above %d"
                  .formatted(shape.getBank(replica), Ids.MAXIMUM_BANK_COUNT - 1));
        }
        machines = machines.applyEvent(change);
      }
      hasHiddenCertificate |=
          timed.event() instanceof Event.Fork fork && fork.mode() == ForkMode.HIDDEN_CERTIFICATE;
      field.require(
          hasHiddenCertificate || !(timed.event() instanceof Event.Reveal),
          "has a reveal at " + timed.atSeconds() + " s without an earlier hidden-certificate fork");
    }
    return List.copyOf(events);
  }

  private Scenario.TimedEvent readTimedEvent(JsonFields field) {
    return new Scenario.TimedEvent(
        field.getField("at_s").readDouble(0, 1_000_000), readEvent(field));
  }

  private Event readEvent(JsonFields field) {
    Action action = field.getField("action").readEnum(Action.values());
    return switch (action) {
      case KILL, STOP, START, PAUSE, RESUME -> {
        field.requireKeys("at_s", "action", "replicas");
        yield readProcessFault(field);
      }
      case WIPE, COPY_DISK, RESTORE_DISK -> {
        field.requireKeys("at_s", "action", "replicas", "keep_signer_state");
        yield readProcessFault(field);
      }
      case PARTITION -> {
        field.requireKeys("at_s", "action", "sides", "one_way");
        yield new Event.Partition(
            readSides(field), field.readOptional("one_way", false, JsonFields::readBoolean));
      }
      case AWAIT_SIGNING, AWAIT_FORK -> {
        field.requireKeys("at_s", "action");
        yield action == Action.AWAIT_FORK ? new Event.AwaitFork() : new Event.AwaitSigning();
      }
      case STAGE -> {
        field.requireKeys("at_s", "action", "replicas");
        yield new Event.Stage(readReplicas(field.getField("replicas")));
      }
      case UPGRADE -> {
        field.requireKeys("at_s", "action");
        yield new Event.Upgrade();
      }
      case HEAL, REVEAL -> {
        field.requireKeys("at_s", "action");
        yield action == Action.HEAL ? new Event.Heal() : new Event.Reveal();
      }
      case DELAY -> {
        field.requireKeys("at_s", "action", "replicas", "delay_ms");
        yield new Event.Delay(
            readReplicas(field.getField("replicas")),
            field.getField("delay_ms").readInt(0, 600_000));
      }
      case DELAY_SYNCS -> {
        field.requireKeys("at_s", "action", "replicas", "delay_ms");
        yield new Event.DelaySyncs(
            readTargets(field.getField("replicas")),
            field.getField("delay_ms").readInt(0, 600_000));
      }
      case LIMIT_CPU -> {
        field.requireKeys("at_s", "action", "replicas", "percent");
        yield new Event.LimitCpu(
            readTargets(field.getField("replicas")), field.getField("percent").readInt(1, 100));
      }
      case CHANGE_LOAD -> readLoadChange(field);
      case SEND_FILE -> {
        field.requireKeys("at_s", "action", "gateway", "row_count");
        yield new Event.SendFile(
            field.getField("gateway").readInt(0, shape.gatewayCount() - 1),
            field.getField("row_count").readInt(1, 100_000_000));
      }
      case LEAD -> {
        field.requireKeys("at_s", "action", "replicas");
        yield new Event.Lead(readReplicas(field.getField("replicas")));
      }
      case PHASE -> {
        field.requireKeys("at_s", "action", "name");
        yield new Event.Phase(field.getField("name").readString());
      }
      case BLOCK_UDP -> {
        field.requireKeys("at_s", "action", "replicas");
        yield new Event.BlockUdp(readReplicas(field.getField("replicas")));
      }
      case READMIT, REPLACE -> readSeatChange(field);
      case FORK -> readFork(field);
      case MISBEHAVE -> {
        field.requireKeys("at_s", "action", "mode", "replicas", "leading");
        BankSet replicas = readReplicas(field.getField("replicas"));
        yield new Event.Misbehave(
            field.getField("mode").readEnum(MisbehaviorMode.values()),
            replicas,
            field.readOptional("leading", 0, count -> count.readInt(1, replicas.size())));
      }
    };
  }

  private Event readProcessFault(JsonFields field) {

    return new Event.ProcessFault(
        field.getField("action").readEnum(Event.ProcessAction.values()),
        readTargets(field.getField("replicas")),
        field.readOptional("keep_signer_state", false, JsonFields::readBoolean));
  }

  private Event readLoadChange(JsonFields field) {
    field.requireKeys("at_s", "action", "rate", "hot_banks");
    field.require(load.trace() == null, "cannot change the load of a trace");
    field.require(field.hasField("rate") || field.hasField("hot_banks"), "needs rate or hot_banks");
    return new Event.ChangeLoad(
        field.hasField("rate")
            ? field.getField("rate").readDouble(0, ScenarioParser.MAXIMUM_RATE)
            : null,
        field.hasField("hot_banks") ? readHotBanks(field.getField("hot_banks")) : null);
  }

  private List<Integer> readHotBanks(JsonFields field) {
    int bankCount = Math.min(shape.replicaCount(), shape.gatewayCount());
    List<Integer> banks = field.readList(element -> element.readInt(0, bankCount - 1));
    int shareCount = load.hotBanks().shares().size();
    field.require(
        banks.size() == shareCount && Set.copyOf(banks).size() == shareCount,
        "must have %d different banks, one for each of load.bank_shares".formatted(shareCount));
    return banks;
  }

  private Event readSeatChange(JsonFields field) {
    field.requireKeys("at_s", "action", "replicas", "waiver");
    BankSet replicas = readReplicas(field.getField("replicas"));
    field.require(!replicas.isEmpty(), "names no replica");
    field.require(
        2 * shape.replicaCount() <= Ids.MAXIMUM_BANK_COUNT,
        "needs a cluster of at most " + Ids.MAXIMUM_BANK_COUNT / 2 + " replicas");
    return new Event.ChangeSeats(
        field.getField("action").readEnum(Event.SeatAction.values()),
        replicas,
        field.readOptional("waiver", BankSet.EMPTY, this::readReplicas));
  }

  private Event readFork(JsonFields field) {
    field.requireKeys("at_s", "action", "mode", "malicious", "sides", "one_side_only", "disjoint");
    BankSet malicious = readReplicas(field.getField("malicious"));
    BankSet oneSideOnly = field.readOptional("one_side_only", BankSet.EMPTY, this::readReplicas);
    List<BankSet> sides = readSides(field);
    field.require(sides.size() == 2, "has " + sides.size() + " sides, expected 2");
    field.require(
        malicious.containsAll(oneSideOnly), "has one_side_only replicas that are not malicious");
    field.require(
        malicious.size() > oneSideOnly.size(), "has no malicious replica that signs both sides");
    BankSet honest = sides.get(0).union(sides.get(1));
    field.require(
        honest.intersect(malicious).isEmpty(),
        "has malicious replicas " + honest.intersect(malicious) + " in sides");
    field.require(
        honest.size() + malicious.size() == shape.replicaCount(),
        "must list each replica in malicious or in sides");
    return new Event.Fork(
        field.getField("mode").readEnum(ForkMode.values()),
        malicious,
        sides,
        oneSideOnly,
        field.readOptional("disjoint", false, JsonFields::readBoolean));
  }

  private List<BankSet> readSides(JsonFields event) {
    JsonFields field = event.getField("sides");
    List<BankSet> sides = field.readList(this::readReplicas);
    field.require(
        sides.size() >= 2 && !sides.contains(BankSet.EMPTY),
        "must have at least two sides, none of them empty");
    field.require(
        sides.stream().reduce(BankSet.EMPTY, BankSet::union).size()
            == sides.stream().mapToInt(BankSet::size).sum(),
        "has a replica on more than one side");
    return sides;
  }

  /** Returns null for the leader. */
  private @Nullable BankSet readTargets(JsonFields field) {
    return field.node().isString() && field.readString().equals("leader")
        ? null
        : readReplicas(field);
  }

  private BankSet readReplicas(JsonFields field) {
    if (field.node().isString() && field.readString().equals("all")) {
      return shape.getAllBanks();
    }
    List<Integer> replicas =
        field.readList(element -> element.readInt(0, shape.replicaCount() - 1));
    BankSet result = BankSet.of(replicas.stream().mapToInt(Integer::intValue).toArray());
    field.require(result.size() == replicas.size(), "lists a replica twice");
    return result;
  }
}
