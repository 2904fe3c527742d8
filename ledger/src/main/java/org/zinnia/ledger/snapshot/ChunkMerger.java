package org.zinnia.ledger.snapshot;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.AccountProof;

/**
 * Reads the chunks of a state and those of its later {@link PageChanges} side by side, so that each
 * page is decoded once and gets all its changes while it is in the cache.
 */
final class ChunkMerger {
  private static final long END_ID = Long.MAX_VALUE;

  /** After the version, the type and the first page's id. */
  private static final int FIRST_RECORD_OFFSET = 2 + Long.BYTES;

  /** Stands at a whole page, or at a record of a change chunk. */
  private static final class Cursor {
    final Iterator<byte[]> chunks;
    long pageId = END_ID;
    AccountProof.@Nullable Page wholePage;
    ByteBuffer records = ByteBuffer.allocate(0);

    Cursor(Iterator<byte[]> chunks) {
      this.chunks = chunks;
    }

    /** Returns the chunks before the first page. */
    List<byte[]> readLeadingChunks() {
      List<byte[]> leadingChunks = new ArrayList<>();
      while (chunks.hasNext()) {
        byte[] chunk = chunks.next();
        if (hasType(chunk, AccountProof.Page.CHUNK_TYPE)
            || hasType(chunk, PageChanges.CHUNK_TYPE)) {
          enterChunk(chunk);
          break;
        }
        leadingChunks.add(chunk);
      }
      return leadingChunks;
    }

    /** Returns the new version of {@code page}, and moves on. */
    AccountProof.@Nullable Page applyChange(AccountProof.@Nullable Page page) {
      AccountProof.Page result =
          wholePage != null ? wholePage : PageChanges.applyRecord(records, page);
      if (records.hasRemaining()) {
        setPageId(records.getLong());
      } else if (chunks.hasNext()) {
        enterChunk(chunks.next());
      } else {
        pageId = END_ID;
      }
      return result;
    }

    private void enterChunk(byte[] chunk) {
      if (hasType(chunk, PageChanges.CHUNK_TYPE)) {
        wholePage = null;
        ByteReader reader = new ByteReader(ByteBuffer.wrap(chunk));
        SnapshotContent.readPrefix(reader, PageChanges.CHUNK_TYPE);
        setPageId(reader.readLong());
        records = ByteBuffer.wrap(chunk).position(FIRST_RECORD_OFFSET);
      } else {
        wholePage = ByteReader.decode(chunk, AccountProof.Page::read);
        setPageId(wholePage.firstAccountId());
      }
    }

    private void setPageId(long id) {
      if (id == END_ID) {
        throw new InvalidDataException("a change chunk has an invalid page id");
      }
      pageId = id;
    }
  }

  private final Cursor[] cursors;
  private List<byte[]> leadingChunks = List.of();

  /** {@code sources} are the chunks of a state, and then those of each set of changes. */
  ChunkMerger(List<? extends Iterator<byte[]>> sources) {
    cursors = sources.stream().map(Cursor::new).toArray(Cursor[]::new);
    for (Cursor cursor : cursors) {
      leadingChunks = cursor.readLeadingChunks();
    }
  }

  /** Returns the last source's chunks before the account pages. */
  List<byte[]> getLeadingChunks() {
    return leadingChunks;
  }

  /** Returns up to {@code maximumCount} pages. */
  Stream<AccountProof.Page> streamPages(int maximumCount) {
    Spliterator<AccountProof.Page> pages =
        new Spliterators.AbstractSpliterator<>(Long.MAX_VALUE, Spliterator.ORDERED) {
          private int count;

          @Override
          public boolean tryAdvance(Consumer<? super AccountProof.Page> action) {
            AccountProof.Page page = count < maximumCount ? readPage() : null;
            if (page != null) {
              count++;
              action.accept(page);
            }
            return page != null;
          }
        };
    return StreamSupport.stream(pages, false);
  }

  /** Returns null after the last page. */
  AccountProof.@Nullable Page readPage() {
    while (true) {
      long pageId = END_ID;
      for (Cursor cursor : cursors) {
        pageId = Math.min(pageId, cursor.pageId);
      }
      if (pageId == END_ID) {
        return null;
      }
      AccountProof.Page page = null;
      try {
        for (Cursor cursor : cursors) {
          page = cursor.pageId == pageId ? cursor.applyChange(page) : page;
        }
      } catch (BufferUnderflowException _) {
        throw new InvalidDataException("a change chunk is truncated");
      }
      if (page != null) {
        return page;
      }
    }
  }

  private static boolean hasType(byte[] chunk, int type) {
    return chunk.length > 1 && chunk[1] == type;
  }
}
