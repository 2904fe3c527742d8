package org.zinnia.io;

import org.zinnia.protocol.crypto.PublicKey;

/** The verified identity of the other end of a TLS connection, and the bytes that it attached. */
public record RemoteIdentity(PublicKey key, byte[] attachment) {}
