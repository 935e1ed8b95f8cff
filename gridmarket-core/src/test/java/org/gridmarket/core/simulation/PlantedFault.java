package org.gridmarket.core.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import javax.tools.ToolProvider;

/**
 * A deliberate bug, as replacements in one source file of the engine. The patched file is compiled into a temporary
 * directory and run in a separate class loader, so the product has no fault switch.
 */
enum PlantedFault {
    /** The parent counts a recall as released as soon as it has lowered the target. */
    REGRANT_BEFORE_RELEASE(
            "clearing/Escrow.java",
            "(child|children\\[index\\])\\.getAllowance\\(row\\)",
            "Math.min($1.getAllowance(row), $1.getTarget(row))"),

    /** The parent assumes that a child holds its target unless its last curve, of any age, shows more sold. */
    PARENT_TRUSTS_CURVES(
            "clearing/Escrow.java",
            "(child|children\\[index\\])\\.getAllowance\\(row\\)",
            "Math.min($1.getAllowance(row), Math.max($1.getTarget(row), $1.getSummary(row, Summary.FLOOR)))",
            "child\\.getLink\\(\\)\\.isFresh\\(\\)",
            "true"),

    /** A parent accepts pledges in both rows of a slot. */
    PLEDGES_ON_BOTH_SIDES("clearing/Pledges.java", "setGross\\(oppositeRow, true\\)", "setGross(oppositeRow, false)"),

    /** Limits of 0 in both directions are no outage, so fills that offset each other stay firm. */
    OUTAGE_KEEPS_FILLS("allowance/LimitSchedule.java", "limits\\[0\\] == 0 && limits\\[1\\] == 0", "false"),

    /** A trade leaves its shard's position on the supply curve, so the cheapest tranche never ends. */
    TRADE_MOVES_NO_PRICE("supply/EnergyPricer.java", "crossed \\? 0 : importWh", "0"),

    /** Each request postpones a feeder's scan by 100 ms, which an idle network does not show. */
    REQUEST_POSTPONES_SCAN(
            "book/ScanTimer.java",
            "void request\\(ScanPriority newPriority\\) \\{",
            "$0 notBeforeMillis = Math.max(notBeforeMillis, clock.getSteadyMillis() + 100);"),

    /** The snapshot holds zeros in place of the homes' history. */
    HISTORY_DROPPED_FROM_SNAPSHOT("order/OrderIndex.java", "homes\\.readOrWriteColumns", """
            Table stored = codec.isReading() ? homes : new Table(homes.getRowCount(), HomeRow.COLUMN_COUNT);
            for (int home = 0; home < homes.getRowCount(); home++) {
                for (int column = 0; column < HomeRow.COLUMN_COUNT; column++) {
                    boolean isHistory = column >= HomeRow.ACCOUNTS && column < HomeRow.DELIVERED_FLOOR;
                    stored.set(home, column, isHistory ? 0 : homes.get(home, column));
                }
            }
            stored.readOrWriteColumns"""),

    /** A posting to the supplier's account, while its total is zero, is 10^-8 pounds too high. */
    ONE_UNIT_MONEY_ERROR(
            "settlement/Ledger.java",
            "PAID_TO_SUPPLY, amount\\)",
            "PAID_TO_SUPPLY, amount != 0 && totals[PAID_TO_SUPPLY] == 0 ? amount + 1 : amount)");

    private static final Path SOURCE_DIRECTORY = Path.of("src/main/java/org/gridmarket/core");

    private final String sourceFile;

    @SuppressWarnings("ImmutableEnumChecker") // List.of returns an immutable list.
    private final List<String> patternsAndReplacements;

    PlantedFault(String sourceFile, String... patternsAndReplacements) {
        this.sourceFile = sourceFile;
        this.patternsAndReplacements = List.of(patternsAndReplacements);
    }

    /** Calls a new instance of {@code taskClass} on the faulty engine. The result must be of a JDK type. */
    @SuppressWarnings("unchecked") // The loaded class is a copy of taskClass.
    <T> T callWithFault(Class<? extends Callable<T>> taskClass, Path outputDirectory) throws Exception {
        String classPath = System.getProperty("java.class.path");
        Path patchedFile =
                Files.writeString(outputDirectory.resolve(Path.of(sourceFile).getFileName()), patchSource());
        int exitCode = ToolProvider.getSystemJavaCompiler()
                .run(
                        null,
                        null,
                        null,
                        "-proc:none",
                        "-cp",
                        classPath,
                        "-d",
                        outputDirectory.toString(),
                        patchedFile.toString());
        assertThat(exitCode).as("compiler exit code for %s", this).isZero();

        List<URL> urls = new ArrayList<>(List.of(outputDirectory.toUri().toURL()));
        for (String entry : classPath.split(File.pathSeparator, -1)) {
            urls.add(Path.of(entry).toUri().toURL());
        }
        try (URLClassLoader loader =
                new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader())) {
            return ((Callable<T>) loader.loadClass(taskClass.getName())
                            .getConstructor()
                            .newInstance())
                    .call();
        }
    }

    private String patchSource() throws IOException {
        String source = Files.readString(SOURCE_DIRECTORY.resolve(sourceFile));
        for (int index = 0; index < patternsAndReplacements.size(); index += 2) {
            String pattern = patternsAndReplacements.get(index);
            assertThat(source)
                    .withFailMessage("%s no longer contains /%s/; update %s", sourceFile, pattern, this)
                    .containsPattern(pattern);
            source = source.replaceAll(pattern, patternsAndReplacements.get(index + 1));
        }
        return source;
    }
}
