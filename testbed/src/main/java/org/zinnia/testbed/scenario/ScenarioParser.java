package org.zinnia.testbed.scenario;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Retention;

/** Reads scenario files. An unknown key or a value out of range is an error that names it. */
public final class ScenarioParser {
  public static final double DEFAULT_DRAIN_SECONDS = 120;
  static final long MAXIMUM_RATE = 10_000_000;
  private static final double SHARE_TOLERANCE = 1e-9;
  private static final long MAXIMUM_SECONDS = 1_000_000;

  private ScenarioParser() {}

  public static Scenario parseFile(Path file) throws IOException {
    byte[] json = Files.readAllBytes(file);
    try {
      return parse(
          JsonFields.parse(json), Objects.requireNonNull(file.toAbsolutePath().getParent()));
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }

  private static Scenario parse(JsonFields root, Path directory) throws IOException {
    root.requireKeys(
        "replicas",
        "gateways",
        "accounts",
        "opening_balance",
        "history_bytes",
        "retention",
        "wan",
        "timing_scale",
        "load",
        "drain_s",
        "audit",
        "events");
    ClusterShape shape =
        new ClusterShape(
            root.getField("replicas").readInt(0, Integer.MAX_VALUE),
            root.getField("gateways").readInt(0, Integer.MAX_VALUE),
            root.getField("accounts").readInt(0, Integer.MAX_VALUE),
            root.getField("opening_balance").readLong(0, Long.MAX_VALUE),
            root.readOptional("history_bytes", 0L, field -> field.readLong(0, Long.MAX_VALUE)),
            root.hasField("retention") ? readRetention(root.getField("retention")) : null);
    JsonFields load = root.getField("load");
    LoadProfile profile =
        load.hasField("trace")
            ? readTraceLoad(load, directory, shape)
            : readGeneratedLoad(load, shape);
    return new Scenario(
        shape,
        WanProfile.load(root.readOptional("wan", "none", JsonFields::readString), directory),
        root.readOptional("timing_scale", 1.0, field -> field.readDouble(1, 100)),
        profile,
        root.readOptional("drain_s", DEFAULT_DRAIN_SECONDS, ScenarioParser::readSeconds),
        root.readOptional("audit", false, JsonFields::readBoolean),
        root.readOptional("events", List.of(), new EventParser(shape, profile)::readEvents));
  }

  private static Retention readRetention(JsonFields retention) {
    retention.requireKeys("time_s", "entry_count");
    return new Retention(
        1000L * retention.getField("time_s").readInt(1, Integer.MAX_VALUE),
        retention.getField("entry_count").readLong(1, Retention.MAXIMUM_VALUE));
  }

  private static LoadProfile readGeneratedLoad(JsonFields load, ClusterShape shape) {
    load.requireKeys(
        "rate",
        "duration_s",
        "warmup_s",
        "zipf",
        "seed",
        "bank_shares",
        "hot_gateway_count",
        "hot_bank_share",
        "follow_feeds",
        "hot_account_share",
        "burst",
        "group_limit",
        "repeat_share");
    return new LoadProfile(
        readPositive(load.getField("rate"), MAXIMUM_RATE),
        readPositive(load.getField("duration_s"), MAXIMUM_SECONDS),
        load.readOptional("warmup_s", 0.0, ScenarioParser::readSeconds),
        load.readOptional("zipf", 1.0, field -> field.readDouble(0, 4)),
        load.readOptional("seed", 1L, field -> field.readLong(Long.MIN_VALUE, Long.MAX_VALUE)),
        readHotBanks(load, shape),
        load.readOptional("hot_account_share", 0.0, field -> field.readDouble(0, 1)),
        load.readOptional("burst", LoadProfile.Burst.NONE, ScenarioParser::readBurst),
        readGroupLimit(load),
        readRepeatShare(load),
        readFollowsFeeds(load),
        null);
  }

  private static LoadProfile.HotBanks readHotBanks(JsonFields load, ClusterShape shape) {
    load.require(
        !load.hasField("bank_shares") || !load.hasField("hot_bank_share"),
        "has both bank_shares and hot_bank_share");
    double firstShare = load.readOptional("hot_bank_share", 0.0, field -> field.readDouble(0, 1));
    List<Double> shares =
        load.readOptional(
            "bank_shares",
            firstShare > 0 && shape.gatewayCount() > 1 ? List.of(firstShare) : List.of(),
            field -> field.readList(share -> share.readDouble(0, 1)));
    double sum = shares.stream().mapToDouble(Double::doubleValue).sum();
    int bankCount = Math.min(shape.replicaCount(), shape.gatewayCount());
    load.require(
        shares.size() < bankCount
            ? sum < 1 + SHARE_TOLERANCE
            : shares.size() == bankCount && Math.abs(sum - 1) < SHARE_TOLERANCE,
        ("has %d bank_shares with the sum %s; expected a sum of at most 1, and of exactly 1 with"
                + " a share for each of the %d banks")
            .formatted(shares.size(), sum, bankCount));
    load.require(
        !shares.isEmpty() || !load.hasField("hot_gateway_count"),
        "has hot_gateway_count without bank_shares");
    return new LoadProfile.HotBanks(
        shares,
        load.readOptional(
            "hot_gateway_count", Integer.MAX_VALUE, field -> field.readInt(1, Integer.MAX_VALUE)));
  }

  private static boolean readFollowsFeeds(JsonFields load) {
    return load.readOptional("follow_feeds", true, JsonFields::readBoolean);
  }

  /** Reads the whole trace once, so that a bad row is reported before any replica starts. */
  private static LoadProfile readTraceLoad(JsonFields load, Path directory, ClusterShape shape)
      throws IOException {
    load.requireKeys("trace", "warmup_s", "group_limit", "repeat_share", "follow_feeds");
    Path file = directory.resolve(load.getField("trace").readString());
    long rowCount = 0;
    double endSeconds = 0;
    Set<LoadProfile.FileKey> bulkFiles = new HashSet<>();
    long[] fileMicrosByGateway = new long[shape.gatewayCount()];
    long[] fileRowCountByGateway = new long[shape.gatewayCount()];
    BankSet busyBanks = BankSet.EMPTY;
    long[] secondByBank = new long[shape.replicaCount()];
    long[] rateByBank = new long[shape.replicaCount()];
    try (TraceReader reader = new TraceReader(file, shape)) {
      for (TransferRequest row = reader.readRequest(); row != null; row = reader.readRequest()) {
        rowCount++;
        if (fileMicrosByGateway[row.gateway()] != row.offsetMicros()) {
          fileMicrosByGateway[row.gateway()] = row.offsetMicros();
          fileRowCountByGateway[row.gateway()] = 0;
        }
        if (fileRowCountByGateway[row.gateway()]++ == LoadProfile.MAXIMUM_INTERACTIVE_ROW_COUNT) {
          bulkFiles.add(new LoadProfile.FileKey(row.offsetMicros(), row.gateway()));
        }
        int bank = shape.getBank(row.gateway());
        if (secondByBank[bank] != row.offsetMicros() / 1_000_000) {
          secondByBank[bank] = row.offsetMicros() / 1_000_000;
          rateByBank[bank] = 0;
        }
        if (rateByBank[bank]++ == LoadProfile.BUSY_BANK_RATE) {
          busyBanks = busyBanks.add(bank);
        }
        endSeconds = (double) (row.offsetMicros() + 1) / 1e6;
      }
    }
    double warmupSeconds = load.readOptional("warmup_s", 0.0, ScenarioParser::readSeconds);
    load.require(
        warmupSeconds < endSeconds, "has a trace with no row after warmup_s=" + warmupSeconds);
    return new LoadProfile(
        (double) rowCount / endSeconds,
        endSeconds - warmupSeconds,
        warmupSeconds,
        1,
        1,
        LoadProfile.HotBanks.NONE,
        0,
        LoadProfile.Burst.NONE,
        readGroupLimit(load),
        readRepeatShare(load),
        readFollowsFeeds(load),
        new LoadProfile.Trace(file, Set.copyOf(bulkFiles), busyBanks));
  }

  private static int readGroupLimit(JsonFields load) {
    return load.readOptional(
        "group_limit",
        Group.MAXIMUM_ITEM_COUNT,
        field -> field.readInt(1, Group.MAXIMUM_ITEM_COUNT));
  }

  private static double readRepeatShare(JsonFields load) {
    return load.readOptional("repeat_share", 0.0, field -> field.readDouble(0, 1));
  }

  private static LoadProfile.Burst readBurst(JsonFields field) {
    field.requireKeys("period_s", "duration_s");
    double periodSeconds = readPositive(field.getField("period_s"), MAXIMUM_SECONDS);
    double durationSeconds = readPositive(field.getField("duration_s"), MAXIMUM_SECONDS);
    field.require(durationSeconds <= periodSeconds, "has a duration_s above its period_s");
    return new LoadProfile.Burst(periodSeconds, durationSeconds);
  }

  private static double readSeconds(JsonFields field) {
    return field.readDouble(0, MAXIMUM_SECONDS);
  }

  private static double readPositive(JsonFields field, long maximum) {
    double value = field.readDouble(0, maximum);
    field.require(value > 0, "must be above 0");
    return value;
  }
}
