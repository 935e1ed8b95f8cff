package org.gridmarket.cli.cluster;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.gridmarket.core.InvalidInputException;

/** What a forced recovery needs from the cluster's directory. The survivor's own files may predate a cell. */
record IssuedEpoch(int epoch, int cellCount) {
    private static final Pattern FORMAT = Pattern.compile("(\\d{1,9})(?::([1-9]\\d{0,3}))?");

    static IssuedEpoch parse(String text) {
        Matcher matcher = FORMAT.matcher(text.strip());
        if (!matcher.matches()) {
            throw new InvalidInputException(
                    "--epoch '" + text + "' is not an output of 'gridmarket cluster issue-epoch', such as 3 or 3:2");
        }
        return new IssuedEpoch(
                Integer.parseInt(matcher.group(1)), matcher.group(2) == null ? 1 : Integer.parseInt(matcher.group(2)));
    }

    String format() {
        return cellCount > 1 ? epoch + ":" + cellCount : String.valueOf(epoch);
    }
}
