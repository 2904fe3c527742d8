package org.zinnia.transport.api;

import org.zinnia.protocol.crypto.PublicKey;

/** A connected replica or observer of {@code bank}, with a recent sample of its link. */
public record PeerConnection(PublicKey key, int bank, LinkLoad load, LinkStatistics statistics) {}
