package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.ProposalDocument;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.node.ObjectNode;

/** A command whose result is a proposal file. */
abstract class ProposalFileCommand extends BaseCommand {
  @Mixin GenesisOption genesis;

  final int printProposal(Path file, VerifiedProposal proposal) throws IOException {
    ProposalDocument document = proposal.document();
    List<String> lines = new ArrayList<>(proposal.listSentences());
    lines.addAll(document.describeTrust(proposal.history(), genesis.readHistory()));
    BankSet signers = document.getConfirmedSigners(proposal.history());
    int requiredCount = ProposalDocument.getRequiredCount(proposal.history());
    ObjectNode json =
        createObject()
            .put("file", file.toString())
            .put("id", document.computeId().toHex())
            .put("epoch", document.proposal().epoch())
            .put(
                "complete",
                document.isComplete(proposal.history()) && signers.size() >= requiredCount)
            .put("required_count", requiredCount);
    Arrays.stream(signers.toArray()).forEach(json.putArray("signers")::add);
    Arrays.stream(document.getSigners().subtract(signers).toArray())
        .forEach(json.putArray("unconfirmed_signers")::add);
    lines.forEach(json.putArray("description")::add);
    printResult(json, lines);
    return ExitCodes.SUCCESS;
  }
}
