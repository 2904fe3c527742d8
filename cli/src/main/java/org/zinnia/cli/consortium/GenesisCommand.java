package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.csv.DelimiterConverter;
import org.zinnia.cli.option.AdminKeyOption;
import org.zinnia.cli.option.FingerprintOption;
import org.zinnia.cli.option.OutputOption;
import org.zinnia.cli.option.SignedCopyOption;
import org.zinnia.ledger.GenesisValidator;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.Findings;
import org.zinnia.protocol.document.GenesisDocument;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.document.TrustAnchorDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.file.DurableFiles;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "genesis",
    description =
        "Create the one file from which a chain starts, and collect every bank's approval.",
    subcommands = {
      GenesisCommand.Create.class,
      GenesisCommand.Sign.class,
      GenesisCommand.Merge.class,
      GenesisCommand.Verify.class
    },
    footer = "  zinnia genesis verify genesis.json")
public final class GenesisCommand extends BaseCommand {
  /** Throws unless every bank has approved the genesis in {@code file}. */
  public static void requireApprovals(Path file) throws IOException {
    BankSet missing =
        TrustAnchorDocument.readFile(file)
            .toGenesisDocument()
            .findMissingApprovals(LibraryVerifier.INSTANCE);
    InvalidDataException.require(
        missing.isEmpty(),
        "%s lacks the approvals of banks %s; see 'zinnia genesis sign' and 'zinnia genesis merge'",
        file,
        missing);
  }

  /** A command whose result is a genesis. */
  abstract static class Reporting extends BaseCommand {
    /** Returns whether every bank has approved. {@code ownBank} is -1 if the caller is unknown. */
    final boolean printGenesis(Path file, GenesisDocument document, int ownBank) {
      return printGenesis(file, document, ownBank, List.of());
    }

    final boolean printGenesis(
        Path file, GenesisDocument document, int ownBank, List<String> lastLines) {
      BankSet missing = document.findMissingApprovals(LibraryVerifier.INSTANCE);
      List<String> lines =
          new ArrayList<>(new GenesisText(document.genesis()).listSentences(ownBank));
      lines.add(
          missing.isEmpty()
              ? "Every admin key that " + file + " lists has approved it."
              : file + " lacks the approvals of banks " + missing + ".");
      lines.addAll(lastLines);
      ObjectNode json =
          createObject()
              .put("file", file.toString())
              .put("chain_id", document.chainId().toHex())
              .put("approved", missing.isEmpty());
      Arrays.stream(missing.toArray()).forEach(json.putArray("missing_approvals")::add);
      lines.forEach(json.putArray("description")::add);
      printResult(json, lines);
      return missing.isEmpty();
    }
  }

  @Command(
      name = "create",
      description = {
        "Build a genesis from public files. The order of the member files gives the bank ids.",
        "Account columns: bic,index,currency,balance_minor_units[,count][,credit_limit_minor_units]",
        "Gateway columns: bic,index,public_key"
      },
      footer = {
        "  zinnia genesis create members/*.json --name 'Euro settlement' --accounts accounts.csv \\",
        "    --gateways gateways.csv --output genesis.json"
      })
  static final class Create extends Reporting {
    @Parameters(
        paramLabel = "MEMBER",
        arity = "1..*",
        description = "One member file for each bank.")
    private List<Path> memberFiles;

    @Option(
        names = "--name",
        required = true,
        paramLabel = "TEXT",
        description = "The chain's name.")
    private String name;

    @Option(
        names = "--accounts",
        paramLabel = "FILE",
        description = "The opening accounts, as CSV.")
    private @Nullable Path accountFile;

    @Option(names = "--gateways", paramLabel = "FILE", description = "The first gateways, as CSV.")
    private @Nullable Path gatewayFile;

    @Option(
        names = "--delimiter",
        converter = DelimiterConverter.class,
        paramLabel = "CHARACTER",
        description = "Separates the CSV columns. Default: the header's comma, semicolon or tab.")
    private @Nullable Character delimiter;

    @ArgGroup(
        exclusive = false,
        heading = "The retention of payment ids, by default 24h and 1073741824 entries:%n")
    private @Nullable RetentionOptions retention;

    @Mixin private OutputOption output;

    @Override
    public Integer call() throws IOException {
      List<Member> members = new ArrayList<>();
      for (Path file : memberFiles) {
        members.add(MemberFiles.readMember(file));
      }
      GenesisTables tables = new GenesisTables(members, delimiter);
      Genesis genesis =
          new Genesis(
              name,
              members,
              gatewayFile == null ? List.of() : tables.readGateways(gatewayFile),
              accountFile == null ? List.of() : tables.readAccounts(accountFile),
              retention == null ? null : retention.parseRetention());
      GenesisValidator.validate(genesis, LibraryVerifier.INSTANCE);
      GenesisDocument document = GenesisDocument.of(genesis);
      byte[] content = Documents.format(document);
      // Approvals are added later, and take less than 256 bytes each.
      InvalidDataException.require(
          content.length <= Documents.MAXIMUM_LENGTH - 256 * members.size(),
          "%d different account rows make a genesis of %d bytes, above the limit of %d; open some accounts later",
          genesis.accounts().size(),
          content.length,
          Documents.MAXIMUM_LENGTH);
      DurableFiles.createFile(output.file, content);
      printGenesis(output.file, document, -1);
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "sign",
      description =
          "Check that a genesis holds this bank's member file unchanged, and add the bank's approval. Offline.",
      footer =
          "  zinnia genesis sign genesis.json --member alpha.json --admin-key admin.key --output genesis-alpha.json")
  static final class Sign extends Reporting {
    @Parameters(paramLabel = "FILE", description = "The genesis file.")
    private Path file;

    @Option(
        names = "--member",
        required = true,
        paramLabel = "FILE",
        description = "The bank's own copy of its member file.")
    private Path memberFile;

    @Mixin private AdminKeyOption adminKey;

    @Mixin private SignedCopyOption copy;

    @Override
    public Integer call() throws IOException {
      return copy.runExclusively(file, this::signFile);
    }

    private int signFile() throws IOException {
      GenesisDocument document = readValidGenesis(file);
      RetentionOptions.requireMinimumTime(document.genesis().getRetention());
      SigningKey key = adminKey.readKey();
      int bank = document.findBank(key.getPublicKey());
      InvalidDataException.require(
          document.genesis().members().get(bank).equals(MemberFiles.readMember(memberFile)),
          "the name, keys or addresses of bank %d in %s differ from %s",
          bank,
          file,
          memberFile);
      GenesisDocument signed = document.addApproval(key);
      printGenesis(copy.writeCopy(file, signed), signed, bank);
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "merge",
      description = "Combine the approvals in signed copies of one genesis.",
      footer = "  zinnia genesis merge signed/*.json --output genesis.json")
  static final class Merge extends Reporting {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "The signed copies.")
    private List<Path> files;

    @Mixin private OutputOption output;

    @Override
    public Integer call() throws IOException {
      GenesisDocument merged = readValidGenesis(files.getFirst());
      for (Path file : files.subList(1, files.size())) {
        GenesisDocument copy = readSignedGenesis(file);
        InvalidDataException.require(
            copy.chainId().equals(merged.chainId()),
            "%s is another genesis than %s",
            file,
            files.getFirst());
        merged = merged.addApprovals(copy.approvals());
      }
      printGenesis(output.createFile(merged), merged, -1);
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "verify",
      description = {
        "Check a genesis and show its content. Offline.",
        "Exit code 0: valid and approved by every bank. 1: invalid, or approvals are missing."
      },
      footer = "  zinnia genesis verify genesis.json --member alpha.json")
  static final class Verify extends Reporting {
    @Parameters(paramLabel = "FILE", description = "The genesis file, or a trust anchor.")
    private Path file;

    @Option(
        names = "--bank",
        paramLabel = "BANK",
        description = "Also show this bank's gateway keys.")
    private @Nullable Integer bank;

    @Option(
        names = "--member",
        paramLabel = "FILE",
        description =
            "The bank's own copy of its member file. Without it, only the chain id shows that this is the genesis that the bank signed.")
    private @Nullable Path memberFile;

    @Mixin private FingerprintOption fingerprint;

    @Override
    public Integer call() throws IOException {
      EpochHistory anchor = FingerprintOption.requireConfirmed(fingerprint.readAnchor(file), file);
      GenesisValidator.validate(anchor.getGenesis(), LibraryVerifier.INSTANCE);
      GenesisDocument document = TrustAnchorDocument.readFile(file).toGenesisDocument();
      if (memberFile != null) {
        Documents.read(memberFile, MemberDocument.class).requireInGenesis(document.genesis());
      }
      List<String> advice = Findings.describeFingerprint(anchor).stream().toList();
      return printGenesis(file, document, Objects.requireNonNullElse(bank, -1), advice)
          ? ExitCodes.SUCCESS
          : ExitCodes.INVALID;
    }
  }

  private static GenesisDocument readValidGenesis(Path file) throws IOException {
    GenesisDocument document = readSignedGenesis(file);
    GenesisValidator.validate(document.genesis(), LibraryVerifier.INSTANCE);
    return document;
  }

  private static GenesisDocument readSignedGenesis(Path file) throws IOException {
    GenesisDocument document = Documents.read(file, GenesisDocument.class);
    SignedFiles.verifyFile(file, () -> document.verifyApprovals(LibraryVerifier.INSTANCE));
    return document;
  }
}
