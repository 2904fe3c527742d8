package org.zinnia.pkcs11;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;
import org.zinnia.pkcs11.Cryptoki.Attribute;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;

/**
 * A key pair in a token. Each concurrent signature has its own session. After a failure it opens a
 * new session, and then resets the module, so a restart of the device needs none of this process.
 */
final class TokenKey implements SigningKey {
  private static final long CLASS_ATTRIBUTE = 0;
  private static final long LABEL_ATTRIBUTE = 3;
  private static final long KEY_TYPE_ATTRIBUTE = 0x100;
  private static final long ID_ATTRIBUTE = 0x102;
  private static final long EC_POINT_ATTRIBUTE = 0x181;
  private static final long PUBLIC_KEY_CLASS = 2;
  private static final long PRIVATE_KEY_CLASS = 3;
  private static final long EDWARDS_KEY_TYPE = 0x40;

  /** The DER header of an octet string of 32 bytes, which some devices put before the point. */
  private static final byte[] POINT_PREFIX = {0x04, 0x20};

  record Session(long generation, long handle, long privateKey, PublicKey publicKey) {}

  final Queue<Session> idleSessions = new ConcurrentLinkedQueue<>();

  private final Cryptoki module;
  private final KeyUri uri;
  private final PublicKey publicKey;

  TokenKey(Cryptoki module, KeyUri uri) throws IOException {
    this.module = module;
    this.uri = uri;
    Session session = module.lifecycle.runWithReset(this::openSession);
    publicKey = session.publicKey();
    idleSessions.add(session);
  }

  @Override
  public PublicKey getPublicKey() {
    return publicKey;
  }

  @Override
  public Signature sign(byte[] message) {
    try {
      return module.lifecycle.runWithReset(generation -> signInGeneration(generation, message));
    } catch (IOException | IllegalArgumentException exception) {
      throw new KeyUnavailableException(
          "the PKCS#11 token cannot sign with key " + publicKey + ": " + exception.getMessage(),
          exception);
    }
  }

  private Signature signInGeneration(long generation, byte[] message) throws IOException {
    Session idle = idleSessions.poll();
    while (idle != null && idle.generation() != generation) {
      idle = idleSessions.poll();
    }
    if (idle != null) {
      try {
        return signInSession(idle, message);
      } catch (IOException _) {
        // The new session reports the cause if it persists.
      }
    }
    return signInSession(openSession(generation), message);
  }

  /** Verifies the result, because a label or a stale handle can denote another private key. */
  private Signature signInSession(Session session, byte[] message) throws IOException {
    try {
      byte[] bytes = module.signMessage(session.handle(), session.privateKey(), message);
      if (bytes.length != Signature.LENGTH
          || !LibraryVerifier.INSTANCE.verify(publicKey, message, Signature.of(bytes))) {
        throw new IOException("its private key does not belong to that public key");
      }
      idleSessions.add(session);
      return Signature.of(bytes);
    } catch (IOException exception) {
      module.closeSession(session.handle());
      throw exception;
    }
  }

  private synchronized Session openSession(long generation) throws IOException {
    long slot = findSlot();
    long handle = module.openSession(slot);
    try {
      byte[] pin = uri.readPin();
      if (pin != null) {
        module.authenticator.authenticateSession(slot, handle, pin);
      }
      long privateKey = findKey(handle, PRIVATE_KEY_CLASS, "private");
      long publicObject = findKey(handle, PUBLIC_KEY_CLASS, "public");
      return new Session(
          generation,
          handle,
          privateKey,
          decodePoint(module.readAttribute(handle, publicObject, EC_POINT_ATTRIBUTE)));
    } catch (IOException | RuntimeException exception) {
      module.closeSession(handle);
      throw exception;
    }
  }

  private long findSlot() throws IOException {
    List<Long> matches = new ArrayList<>();
    String slotError = "";
    for (long slot : module.listSlots()) {
      try {
        if (module.describeToken(slot).entrySet().stream()
            .allMatch(field -> isMatch(uri.findText(field.getKey()), field.getValue()))) {
          matches.add(slot);
        }
      } catch (CryptokiException exception) {
        slotError =
            "; slot " + Long.toUnsignedString(slot) + " is unreadable: " + exception.getMessage();
      }
    }
    if (matches.isEmpty()) {
      throw new IOException(
          "no token of " + uri.getModulePath() + " matches the PKCS#11 URI" + slotError);
    }
    if (matches.size() > 1) {
      throw new IllegalArgumentException(
          matches.size() + " tokens match the PKCS#11 URI, expected 1; add token or serial");
    }
    return matches.getFirst();
  }

  private static boolean isMatch(@Nullable String expected, String actual) {
    return expected == null || expected.equals(actual);
  }

  private long findKey(long session, long objectClass, String className) throws IOException {
    List<Attribute> attributes = new ArrayList<>();
    attributes.add(Attribute.ofNumber(CLASS_ATTRIBUTE, objectClass));
    attributes.add(Attribute.ofNumber(KEY_TYPE_ATTRIBUTE, EDWARDS_KEY_TYPE));
    byte[] label = uri.findBytes("object");
    if (label != null) {
      attributes.add(new Attribute(LABEL_ATTRIBUTE, label));
    }
    byte[] id = uri.findBytes("id");
    if (id != null) {
      attributes.add(new Attribute(ID_ATTRIBUTE, id));
    }
    long[] objects = module.findObjects(session, attributes);
    if (objects.length == 0) {
      // A token that is starting can list no objects, so a retry may succeed.
      throw new IOException(
          "no %s Ed25519 key in the token matches%s; check object, id and pin-source"
              .formatted(className, label == null ? "" : " object=" + uri.findText("object")));
    }
    if (objects.length > 1) {
      throw new IllegalArgumentException(
          "several %s keys in the token match; add id".formatted(className));
    }
    return objects[0];
  }

  private static PublicKey decodePoint(byte[] point) {
    int offset = point.length - PublicKey.LENGTH;
    if (offset < 0 || (offset > 0 && !Arrays.equals(Arrays.copyOf(point, offset), POINT_PREFIX))) {
      throw new IllegalArgumentException(
          "the token's key is not Ed25519: CKA_EC_POINT has " + point.length + " bytes");
    }
    return PublicKey.of(Arrays.copyOfRange(point, offset, point.length));
  }
}
