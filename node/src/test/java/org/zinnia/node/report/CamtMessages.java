package org.zinnia.node.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import javax.xml.transform.stream.StreamSource;
import javax.xml.validation.SchemaFactory;
import org.xml.sax.SAXException;

/** Reads camt messages in tests. */
public final class CamtMessages {
  /** Names a directory with ISO's schemas, which the project may not redistribute. */
  private static final String SCHEMA_PROPERTY = "zinnia.iso20022.schemas";

  private CamtMessages() {}

  /** Checks the length and pattern rules of {@code xml}, and its schema if that is available. */
  public static void checkMessage(String xml, String definition) throws IOException, SAXException {
    assertThat(xml).contains("xsd:" + definition).endsWith("</Document>\n");
    assertThat(listValues(xml, "MsgId|Id|AcctSvcrRef|TxId|ClrSysRef|Cd"))
        .allMatch(text -> text.matches(".{1,35}"));
    assertThat(listValues(xml, "Amt"))
        .allMatch(text -> text.replace(".", "").matches("[0-9]{1,18}"));
    String schemaDirectory = System.getProperty(SCHEMA_PROPERTY);
    if (schemaDirectory != null) {
      SchemaFactory.newDefaultInstance()
          .newSchema(Path.of(schemaDirectory, definition + ".xsd").toFile())
          .newValidator()
          .validate(new StreamSource(new StringReader(xml)));
    }
  }

  /** Returns the text of each leaf element whose name matches {@code namePattern}. */
  public static List<String> listValues(String xml, String namePattern) {
    return Pattern.compile("<(?:" + namePattern + ")(?: [^>]*)?>([^<]*)</")
        .matcher(xml)
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
