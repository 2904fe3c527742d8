import org.zinnia.cli.ZinniaCommand;
import org.zinnia.cli.base.CommandRunner;

/**
 * Runs one zinnia command for each line of standard input, whose arguments are separated by tabs.
 * Prints its exit code and its output on one line.
 */
void main() {
  for (String line = IO.readln(); line != null; line = IO.readln()) {
    String[] arguments = line.split("\t");
    StringWriter output = new StringWriter();
    int exitCode =
        CommandRunner.createCommandLine(new ZinniaCommand(), arguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(Writer.nullWriter()))
            .execute(arguments);
    IO.println(exitCode + " " + output.toString().replace("\n", ""));
  }
}
