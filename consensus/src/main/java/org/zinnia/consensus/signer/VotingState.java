package org.zinnia.consensus.signer;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * What the signing rules remember about one consensus instance.
 *
 * @param view the highest view entered, by the certificate {@code viewEntry}
 * @param viewTip the highest block signed in that view
 * @param entryLock the least justify rank that may be signed in that view
 * @param lock the prepare certificate of the highest rank commit-voted
 * @param highestPrepare the highest rank prepare-voted
 */
public record VotingState(
    long view,
    @Nullable Certificate viewEntry,
    @Nullable BlockId viewTip,
    Rank entryLock,
    @Nullable Certificate lock,
    Rank highestPrepare)
    implements Encodable {
  static final VotingState INITIAL = new VotingState(1, null, null, Rank.ZERO, null, Rank.ZERO);

  static VotingState read(ByteReader reader) {
    return new VotingState(
        reader.readCounter("view"),
        reader.readOptional(Certificate::read),
        reader.readOptional(BlockId::read),
        Rank.read(reader),
        reader.readOptional(Certificate::read),
        Rank.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeLong(view)
        .writeOptional(viewEntry)
        .writeOptional(viewTip)
        .write(entryLock)
        .writeOptional(lock)
        .write(highestPrepare);
  }

  public Rank getLockRank() {
    return lock == null ? Rank.ZERO : lock.getRank();
  }

  VotingState enterView(Certificate entry, long provenView) {
    return new VotingState(provenView, entry, null, getLockRank(), lock, highestPrepare);
  }

  VotingState recordPrepare(Statement vote) {
    return new VotingState(
        view, viewEntry, extendTip(vote), entryLock, lock, Rank.max(highestPrepare, vote.rank()));
  }

  VotingState recordCommit(Certificate prepared) {
    return new VotingState(
        view, viewEntry, extendTip(prepared.statement()), entryLock, prepared, highestPrepare);
  }

  /** Takes {@code prepared} as the lock, binding also in its own view. */
  VotingState adoptLock(Certificate prepared) {
    BlockId tip = prepared.getRank().view() == view ? prepared.getBlockId() : null;
    return new VotingState(view, viewEntry, tip, prepared.getRank(), prepared, prepared.getRank());
  }

  private BlockId extendTip(Statement vote) {
    return viewTip != null && viewTip.height() > vote.getHeight() ? viewTip : vote.getBlockId();
  }
}
