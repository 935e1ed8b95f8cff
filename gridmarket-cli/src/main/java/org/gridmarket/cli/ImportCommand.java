package org.gridmarket.cli;

import picocli.CommandLine.Command;

@Command(
        name = "import",
        description = "Converts network models, charging logs and price files to scenario files.",
        subcommands = {ImportNetworkCommand.class, ImportSessionsCommand.class, ImportPricesCommand.class})
final class ImportCommand {
    private ImportCommand() {}

    static void printNote(String note) {
        System.out.println("note: " + note);
    }
}
