package org.zinnia.cli.consortium;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.Inputs;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "limit",
    description = {
      "Set what a gateway may debit. An omitted option keeps its value; 'gateway list' shows them.",
      AdminEntryCommand.EXIT_CODES
    },
    footer = {
      "  zinnia gateway limit 0:2 --accounts 100-199 --transfer-limit 500000 --period-limit 9000000 \\",
      "    --period 1d --admin-key admin.key --genesis genesis.json"
    })
final class GatewayLimitCommand extends AdminEntryCommand {
  private static final Pattern RANGE = Pattern.compile("([0-9]{1,10})(?:-([0-9]{1,10}))?");
  private static final int DEFAULT_PERIOD_SECONDS = 86_400;
  private static final long LAST_INDEX = 0xffff_ffffL;

  /** Bounds the lookups of numbers that are not committed, or that a faulty replica invents. */
  private static final int MAXIMUM_ABSENT_COUNT = 16;

  @Parameters(paramLabel = "BANK:INDEX", description = "The gateway.")
  private String gateway;

  @Option(
      names = "--role",
      paramLabel = "ROLE",
      description =
          "read-only; paying, which excludes funding accounts; or funding, which includes them.")
  private @Nullable String role;

  @Option(
      names = "--accounts",
      paramLabel = "FIRST-LAST",
      description = "The indexes of the accounts that it may debit, or 'all'.")
  private @Nullable String accounts;

  @Option(
      names = "--transfer-limit",
      paramLabel = "N",
      description = "The highest amount of one transfer in minor units, or 'none'.")
  private @Nullable String transferLimit;

  @Option(
      names = "--period-limit",
      paramLabel = "N",
      description = "The highest sum in one period in minor units, or 'none'.")
  private @Nullable String periodLimit;

  @Option(
      names = "--period",
      paramLabel = "LENGTH",
      description = "Such as 90s, 15m, 1h or 1d. At first it is 1d, which begins at 00:00 UTC.")
  private @Nullable String period;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (Stream.of(role, accounts, transferLimit, periodLimit, period).allMatch(Objects::isNull)) {
      throw new CommandException(
          ExitCodes.USAGE,
          "expected --role, --accounts, --transfer-limit, --period-limit or --period");
    }
    int gatewayId = GatewayCommand.parseGatewayId(gateway);
    return submitOperations(
        Ids.getGatewayBank(gatewayId),
        queries -> {
          // The omitted values are signed again, so one replica's claim does not suffice.
          queries.awaitCheckpoint();
          RangeSet<Long> certified = readAdminSequences(queries.listGateways(), gatewayId);
          GatewayLimits current = queries.getProvenLimits(gatewayId);
          if (current == null) {
            throw new InvalidDataException(
                "gateway %s is not in the last checkpoint; nothing was sent".formatted(gateway));
          }
          GatewayLimits saved = findSavedLimits(queries, gatewayId, current, certified);
          return List.of(new Operation.LimitGateway(gatewayId, applyOptions(saved)));
        });
  }

  /**
   * Returns the newest limits among {@code proven} and the receipts of the admin's entries that no
   * checkpoint has yet. If it misses a change, the ledger rejects the next version.
   *
   * @param certified the admin's used numbers, from no later than the checkpoint of {@code proven}
   */
  private static GatewayLimits findSavedLimits(
      QueryClient queries, int gatewayId, GatewayLimits proven, RangeSet<Long> certified) {
    int adminId = Ids.createAdminId(Ids.getGatewayBank(gatewayId));
    RangeSet<Long> uncertified = readAdminSequences(queries.getGateway(adminId), gatewayId);
    uncertified.removeAll(certified);
    GatewayLimits newest = proven;
    int absentCount = 0;
    for (Range<Long> interval : uncertified.asRanges()) {
      for (long sequence = interval.upperEndpoint() - 1;
          interval.contains(sequence) && absentCount < MAXIMUM_ABSENT_COUNT;
          sequence--) {
        Receipt receipt = findReceipt(queries, adminId, sequence);
        if (receipt == null) {
          absentCount++;
        } else if (receipt.outcome() == Outcome.APPLIED
            && receipt.content().operation() instanceof Operation.LimitGateway limit
            && limit.gatewayId() == gatewayId
            && limit.limits().version() > newest.version()) {
          newest = limit.limits();
        } else if (receipt.blockProof().isFinal()) {
          break;
        }
      }
    }
    return newest;
  }

  private static @Nullable Receipt findReceipt(QueryClient queries, int adminId, long sequence) {
    try {
      QueryClient.TransferReading reading = queries.getTransfer(adminId, sequence);
      return reading == null ? null : reading.receipt();
    } catch (UnavailableException _) {
      return null;
    }
  }

  /** Returns one replica's claim about the numbers that the admin of a gateway has used. */
  private static RangeSet<Long> readAdminSequences(
      Wire.GetGatewayResponse response, int gatewayId) {
    int adminId = Ids.createAdminId(Ids.getGatewayBank(gatewayId));
    return TreeRangeSet.create(
        response.getGatewaysList().stream()
            .filter(entry -> entry.getGatewayId() == adminId)
            .flatMap(entry -> entry.getUsedSequencesList().stream())
            .filter(used -> used.getStart() >= 0 && used.getStart() < used.getEnd())
            .map(used -> Range.closedOpen(used.getStart(), used.getEnd()))
            .toList());
  }

  /** Returns the limits in the terms of this command's options. */
  static ObjectNode describeLimits(GatewayLimits limits) {
    boolean hasAllAccounts = limits.firstIndex() == 0 && limits.lastIndex() == -1;
    return JsonNodeFactory.instance
        .objectNode()
        .put("role", formatRole(limits.role()))
        .put(
            "accounts",
            hasAllAccounts
                ? "all"
                : Integer.toUnsignedString(limits.firstIndex())
                    + "-"
                    + Integer.toUnsignedString(limits.lastIndex()))
        .put("transfer_limit", formatAmount(limits.transferLimit()))
        .put("period_limit", formatAmount(limits.periodLimit()))
        .put("period", limits.hasPeriodLimit() ? limits.periodSeconds() + "s" : "none");
  }

  private GatewayLimits applyOptions(GatewayLimits current) {
    InvalidDataException.require(
        current.version() < Integer.MAX_VALUE,
        "the limits of gateway %s have the highest version; revoke it and add another",
        gateway);
    int[] range =
        accounts == null
            ? new int[] {current.firstIndex(), current.lastIndex()}
            : parseRange(accounts);
    long sum =
        periodLimit == null ? current.periodLimit() : parseAmount("--period-limit", periodLimit);
    InvalidDataException.require(
        period == null || sum != GatewayLimits.NO_LIMIT, "--period needs a --period-limit");
    int presentSeconds =
        current.hasPeriodLimit() ? current.periodSeconds() : DEFAULT_PERIOD_SECONDS;
    int seconds = period == null ? presentSeconds : parsePeriod(period);
    return new GatewayLimits(
        current.version() + 1,
        role == null ? current.role() : parseRole(role),
        range[0],
        range[1],
        transferLimit == null
            ? current.transferLimit()
            : parseAmount("--transfer-limit", transferLimit),
        sum,
        sum == GatewayLimits.NO_LIMIT ? 0 : seconds);
  }

  private static GatewayLimits.Role parseRole(String text) {
    return Arrays.stream(GatewayLimits.Role.values())
        .filter(value -> formatRole(value).equals(text))
        .findFirst()
        .orElseThrow(
            () ->
                new InvalidDataException(
                    "--role \"" + text + "\" is not read-only, paying or funding"));
  }

  private static String formatRole(GatewayLimits.Role value) {
    return value.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  private static int[] parseRange(String text) {
    Matcher matcher = RANGE.matcher(text.equals("all") ? "0-" + LAST_INDEX : text);
    InvalidDataException.require(
        matcher.matches(),
        "--accounts \"%s\" is not an index, a range such as 100-199, or 'all'",
        text);
    long first = Long.parseLong(matcher.group(1));
    long last = matcher.group(2) == null ? first : Long.parseLong(matcher.group(2));
    InvalidDataException.require(
        first <= last && last <= LAST_INDEX,
        "--accounts %s descends or exceeds %d",
        text,
        LAST_INDEX);
    return new int[] {(int) first, (int) last};
  }

  private static long parseAmount(String option, String text) {
    InvalidDataException.require(
        text.matches("none|[0-9]{1,18}"),
        "%s \"%s\" is not 'none' or up to 18 digits of minor units",
        option,
        text);
    return text.equals("none") ? GatewayLimits.NO_LIMIT : Long.parseLong(text);
  }

  private static String formatAmount(long amount) {
    return amount == GatewayLimits.NO_LIMIT ? "none" : Long.toString(amount);
  }

  private static int parsePeriod(String text) {
    long seconds = Inputs.parseDuration("--period", text).toSeconds();
    InvalidDataException.require(
        seconds <= Integer.MAX_VALUE, "--period %s exceeds 68 years", text);
    return (int) seconds;
  }
}
