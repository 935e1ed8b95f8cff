package org.gridmarket.core.market;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.fixture.Snapshots;
import org.gridmarket.core.fixture.TestGrid;
import org.gridmarket.core.simulation.FaultSimulation;
import org.gridmarket.core.simulation.MultiDaySimulation;

/**
 * Two hashes that change with the market rules. One covers the behaviour in fixed simulations. The other covers the value of every
 * named integer constant, because some thresholds are reached only by thousands of markets or orders. tools/mutate_rules.py measures both.
 */
public final class RulesDigest {
    /** These cannot change what a log replays to. */
    private static final String EXCLUDED_CLASS_PATTERN = ".*(\\.audit\\.|\\.view\\.|Prefetcher|package-info).*";

    private RulesDigest() {}

    public static void main(String[] arguments) throws Exception {
        System.out.print(computeDigest());
    }

    static String computeDigest() throws Exception {
        return "RULES_VERSION " + MarketShard.RULES_VERSION + "\nbehaviour " + hashBehaviour() + "\nconstants "
                + hashConstants() + "\n";
    }

    private static String hashBehaviour() throws NoSuchAlgorithmException {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        for (long seed = 1; seed <= 20; seed++) {
            FaultSimulation simulation = new FaultSimulation(seed);
            simulation.runSteps();
            addOutputsAndState(digest, simulation.getGrid());
        }
        for (long seed = 1; seed <= 2; seed++) {
            MultiDaySimulation simulation = new MultiDaySimulation(seed);
            simulation.runDays();
            addOutputsAndState(digest, simulation.getGrid());
            simulation
                    .getExplanations()
                    .forEach(explanation -> addText(
                            digest,
                            explanation.rank() + " " + explanation.advanceLimitWh() + " " + explanation.countedWh()));
        }
        return HexFormat.of().formatHex(digest.digest());
    }

    private static void addOutputsAndState(MessageDigest digest, TestGrid grid) {
        addText(digest, List.of(grid.getEvents(), grid.listSettlement()).toString());
        grid.getShards()
                .forEach(shard -> Snapshots.takeSnapshot(shard.getEngine()).forEach(digest::update));
    }

    private static void addText(MessageDigest digest, String text) {
        digest.update(text.getBytes(StandardCharsets.UTF_8));
    }

    /** Hashes the sorted values without their names, so that a constant can be renamed or moved. */
    private static String hashConstants() throws Exception {
        List<Long> values = new ArrayList<>();
        for (String className : listEngineClassNames()) {
            for (Field field : Class.forName(className).getDeclaredFields()) {
                if (Modifier.isStatic(field.getModifiers())
                        && (field.getType() == int.class || field.getType() == long.class)) {
                    field.setAccessible(true);
                    values.add(field.getLong(null));
                }
            }
        }
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        addText(digest, values.stream().sorted().toList().toString());
        return HexFormat.of().formatHex(digest.digest());
    }

    /** Lists the engine's classes and the value types of gridmarket-api, which may be in a jar. */
    private static List<String> listEngineClassNames() throws IOException, URISyntaxException {
        List<String> classNames = new ArrayList<>();
        for (Class<?> member : List.of(MarketShard.class, InputBounds.class)) {
            Path location = Path.of(
                    member.getProtectionDomain().getCodeSource().getLocation().toURI());
            if (Files.isDirectory(location)) {
                classNames.addAll(listClassNames(location));
            } else {
                try (FileSystem jar = FileSystems.newFileSystem(location)) {
                    classNames.addAll(listClassNames(jar.getPath("/")));
                }
            }
        }
        return classNames;
    }

    private static List<String> listClassNames(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory.resolve("org/gridmarket/core"))) {
            return files.map(file -> directory.relativize(file).toString())
                    .filter(name -> name.endsWith(".class"))
                    .map(name -> name.replace(".class", "")
                            .replace(directory.getFileSystem().getSeparator(), "."))
                    .filter(name -> !name.matches(EXCLUDED_CLASS_PATTERN))
                    .toList();
        }
    }
}
