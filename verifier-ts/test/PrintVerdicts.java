import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;

/** Prints the Java verifier's verdict for each Base64 document on standard input, line by line. */
void main(String[] arguments) throws IOException {
  EpochHistory anchor = Documents.readAnchor(Path.of(arguments[0]));
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    try {
      Documents.verify(Documents.parse(Base64.getDecoder().decode(line), Document.class), anchor);
      IO.println("valid");
    } catch (InvalidDataException exception) {
      IO.println("invalid");
    }
  }
}
