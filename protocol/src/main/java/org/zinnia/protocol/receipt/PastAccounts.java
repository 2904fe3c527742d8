package org.zinnia.protocol.receipt;

import java.util.List;

/**
 * Consecutive account pages of an earlier checkpoint, by ascending id. They have no proof.
 *
 * @param height of the checkpoint
 */
public record PastAccounts(long height, List<AccountProof.Page> pages) {
  /** The most pages of one request. */
  public static final int MAXIMUM_PAGE_COUNT = 256;
}
