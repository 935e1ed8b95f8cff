package org.gridmarket.cli.options;

import org.gridmarket.scenario.csv.CsvConventions;
import picocli.CommandLine.Option;

/** The options of every command that reads CSV files. */
public final class CsvOptions {
    @Option(
            names = "--date-order",
            paramLabel = "dmy|mdy",
            defaultValue = "auto",
            description = "How to read a date such as 01/02/2027. Default: as the file's other dates show.")
    void setDateOrder(CsvConventions.DateOrder order) {
        CsvConventions.setDateOrder(order);
    }

    @Option(
            names = "--decimal-mark",
            paramLabel = "point|comma",
            defaultValue = "auto",
            description = "How to read a number such as 1,234. Default: as the file's other numbers show.")
    void setDecimalMark(CsvConventions.DecimalMark mark) {
        CsvConventions.setDecimalMark(mark);
    }
}
