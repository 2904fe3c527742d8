package org.zinnia.consensus.message;

import java.io.IOException;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.release.NodeReleases;
import org.zinnia.protocol.release.Release;
import org.zinnia.protocol.release.UpgradeApproval;

/** One message of each type in the order of their codes, with values from the test vectors. */
final class MessageSamples {
  private MessageSamples() {}

  static List<Message> createMessages() throws IOException {
    ReceiptDocument document =
        Documents.read(
            Path.of("..", "test-vectors", "valid", "epoch-after-waiver.json"),
            ReceiptDocument.class);
    Decision decision = document.epochRecords().getFirst().decision();
    EpochRecord record = document.epochRecords().getLast();
    Certificate certificate = record.blockProof().certificate();
    Vote vote = decision.reports().getFirst().toVote();
    BlockHeader header = decision.winner();
    BlockId id = header.computeId();
    List<Digest> digests = List.of(id.hash(), header.parentHash());
    Batch batch =
        Batch.ofLegacyEntries(
            3, 1, List.of(new Entry(3, document.receipt().content(), vote.signature())));
    var block =
        new FullBlock(
            new Block(header, new EntryPayload(digests, new byte[] {2}), certificate),
            List.of(batch));
    return List.of(
        new OrderingMessage.Proposal(
            new Block(record.blockProof().header(), record.decision(), null), vote),
        new OrderingMessage.VoteMessage(vote),
        new OrderingMessage.Timeout(vote, certificate),
        new OrderingMessage.NewView(certificate, null),
        new GossipMessage.Hello(-5),
        new GossipMessage.Status(
            7, 2, BankSet.of(1), 3, BankSet.of(100), -1, List.of(certificate), List.of(vote)),
        new GossipMessage.ProofMessage(decision.proofs().getFirst()),
        new GossipMessage.ReportMessage(decision.reports().getFirst()),
        new GossipMessage.EpochRecordMessage(record),
        new GossipMessage.CommitteeChangeMessage(record.decision().change()),
        new GossipMessage.WaiverMessage(record.waiver()),
        new DisseminationMessage.BatchMessage(batch, false, batch.getDigest()),
        new DisseminationMessage.BatchRequest(digests),
        new Heartbeat(
            new Heartbeat.State(3, Instance.EPOCH_CHANGE, true, false, false, 170, 12, false, 300),
            1_800_000_000_000L,
            List.of(new Heartbeat.Acknowledgement(id.hash(), 30_000, true))),
        new OrderingMessage.ProposalRequest(id),
        new OrderingMessage.ProposalResponse(new Block(header, EntryPayload.EMPTY, null)),
        new SyncMessage.HeaderRequest(id, 9),
        new SyncMessage.HeaderResponse(id, List.of(header)),
        new SyncMessage.BlockRequest(Instance.EPOCH_CHANGE, List.of(id)),
        new SyncMessage.BlockResponse(id, List.of(block)),
        new SyncMessage.ManifestRequest(),
        new SyncMessage.ManifestResponse(
            certificate,
            block,
            new MerkleFrontier(3, digests),
            new ManifestPage(4_098, digests, digests)),
        new SyncMessage.ManifestPageRequest(id.hash(), 1),
        new SyncMessage.ManifestPageResponse(
            new SyncMessage.ManifestPageRequest(id.hash(), 1),
            new ManifestPage(4_098, digests, digests)),
        new SyncMessage.ChunkRequest(id.hash(), 4, 2),
        new SyncMessage.ChunkResponse(id.hash(), 4, List.of(new byte[] {1, 2}, new byte[0])),
        new SyncMessage.RangeRequest(id, 2, 1),
        new SyncMessage.RangeResponse(2, header, digests, List.of(header)),
        new SyncMessage.AncestorRequest(2, 4),
        new SyncMessage.AncestorResponse(new SyncMessage.AncestorRequest(2, 4), id.hash(), digests),
        new PaymentRunMessage.RunListRequest(new PaymentRunStore.Gap(0, 7)),
        new PaymentRunMessage.RunListResponse(
            List.of(new PaymentRunStore.Descriptor(0, id, 9, id.hash()))),
        new PaymentRunMessage.RunDigestsRequest(id.hash()),
        new PaymentRunMessage.RunDigestsResponse(id.hash(), digests),
        new PaymentRunMessage.RunChunkRequest(id.hash(), 3),
        new PaymentRunMessage.RunChunkResponse(
            new PaymentRunMessage.RunChunkRequest(id.hash(), 3), new byte[] {1, 2}),
        new OrderingMessage.Ping(7),
        new SyncMessage.PartialBlockRequest(id, BitSet.valueOf(new long[] {0x401})),
        new SyncMessage.PartialBlockResponse(id, block.batches()),
        new SyncMessage.ContentRequest(List.of(id), 2, List.of(-5L)),
        new SyncMessage.ContentResponse(
            id,
            List.of(CompactBlock.encodeContent(block)),
            List.of(new BatchReference(1, 2, 3, new byte[4]))),
        new OrderingMessage.Pong(7),
        new GossipMessage.DecisionList(digests, -1),
        new GossipMessage.ReadIndexRequest(7),
        new GossipMessage.ReadIndexResponse(7, 2, 9),
        new GossipMessage.RelayRequest(2, BankSet.of(1), BankSet.of(1, 3)),
        new GossipMessage.RelayResponse(
            2,
            List.of(new FreezeNotice(1, vote.signature())),
            List.of(decision.reports().getFirst()),
            List.of(certificate)),
        new GossipMessage.DisplacedConfirmation(certificate),
        new GossipMessage.AbandonedProposalList(
            2, List.of(certificate.getBlockId()), List.of(0L, 7L)),
        new GossipMessage.CitationRequest(2, 1),
        new GossipMessage.CitationResponse(
            2, 3, List.of(certificate), createNotice(certificate, vote)),
        new GossipMessage.CitationNoticeMessage(createNotice(certificate, vote)),
        new GossipMessage.UpgradeMessage(
            new UpgradeApproval(2, 5, BankSet.of(1), record.waiver().signatures()),
            UpgradeStage.COMMITTED),
        new GossipMessage.ReleasesMessage(
            new NodeReleases(new Release("0.4.0", 4), new Release("0.5.0", 5))));
  }

  private static CitationNotice createNotice(Certificate cited, Vote vote) {
    return new CitationNotice(
        new CitationNotice.Body(2, 3, cited.getRank(), List.of(cited.getBlockId())),
        vote.signature());
  }
}
