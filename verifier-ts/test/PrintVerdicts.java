import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.epoch.EpochHistory;

/** Prints the Java verifier's claims, or "invalid", for each Base64 document on standard input. */
void main(String[] arguments) throws IOException {
  EpochHistory anchor = Documents.readAnchor(Path.of(arguments[0]));
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    try {
      Document document = Documents.parse(Base64.getDecoder().decode(line), Document.class);
      var claims = RecordMapper.toJson(Documents.createVerdict(document, anchor, anchor));
      IO.println(claims.without("findings"));
    } catch (InvalidDataException exception) {
      IO.println("invalid");
    }
  }
}
