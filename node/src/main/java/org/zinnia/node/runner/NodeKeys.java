package org.zinnia.node.runner;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.MemberDocument;

/** The private keys of a node, and the member statement that it shows to peers, if any. */
public record NodeKeys(
    SigningKey transportKey,
    List<SigningKey> replicaKeys,
    @Nullable MemberDocument memberStatement) {
  public static NodeKeys read(NodeConfig config) throws IOException {
    SigningKey transportKey = KeyFiles.read(config.transportKeyFile());
    List<SigningKey> replicaKeys = new ArrayList<>();
    for (Path file : config.replicaKeyFiles()) {
      replicaKeys.add(KeyFiles.read(file));
    }
    MemberDocument statement =
        config.memberFile() == null
            ? null
            : Documents.read(config.memberFile(), MemberDocument.class);
    InvalidDataException.require(
        statement == null
            || statement.member().replica().transportKey().equals(transportKey.getPublicKey()),
        "member_file %s is not for transport key %s",
        String.valueOf(config.memberFile()),
        transportKey.getPublicKey());
    return new NodeKeys(transportKey, replicaKeys, statement);
  }
}
