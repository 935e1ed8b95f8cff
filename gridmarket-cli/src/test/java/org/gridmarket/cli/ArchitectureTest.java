package org.gridmarket.cli;

import static com.tngtech.archunit.base.DescribedPredicate.describe;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.Architectures.LayeredArchitecture;
import java.io.File;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.CopyOption;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.spi.ToolProvider;
import org.gridmarket.core.state.Codec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ArchitectureTest {
    private static final JavaClasses ALL_CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("org.gridmarket");
    private static final JavaClasses CORE_CLASSES = ALL_CLASSES.that(resideInAnyPackage("org.gridmarket.core.."));

    private static final String IMPURE_TYPES = String.join(
            "|",
            "java\\.io\\.(File.*|RandomAccessFile|Console|PrintStream)",
            "java\\.(net|nio\\.file|nio\\.channels|util\\.concurrent|util\\.logging|util\\.random)\\..*",
            "java\\.lang\\.(Thread.*|Runtime|Process.*)",
            "java\\.time\\.(Clock|InstantSource)",
            "java\\.util\\.(Random|SplittableRandom|UUID|Timer|Date|Calendar|IdentityHashMap|WeakHashMap)",
            "java\\.security\\.SecureRandom",
            "org\\.slf4j\\..*");
    private static final String IMPURE_MEMBERS = String.join(
            "|",
            "java\\.lang\\.System\\.(?!arraycopy).*",
            "java\\..*\\.(now|systemDefault|random|shuffle|parallel\\w*)\\(.*");
    private static final ArchRule PURITY_RULE = noClasses()
            .should()
            .dependOnClassesThat(nameMatching(IMPURE_TYPES))
            .orShould()
            .accessTargetWhere(describe(
                    "the target reads a clock, the environment or a random source, or starts threads",
                    (JavaAccess<?> access) -> access.getTarget().getFullName().matches(IMPURE_MEMBERS)));

    /** A live class may only ask whether the bytes have a field, with {@link Codec#hasFieldsOf}. */
    private static final ArchRule MIGRATION_RULE = noClasses()
            .that()
            .resideOutsideOfPackage("..migration..")
            .should()
            .accessTargetWhere(describe(
                    "the target is Codec.getVersion",
                    (JavaAccess<?> access) -> access.getTargetOwner().isEquivalentTo(Codec.class)
                            && access.getName().equals("getVersion")));

    /** Matches a float or double declaration or instruction in the output of javap. */
    private static final Pattern FLOATING_POINT = Pattern.compile(
            "(?m)^  \\S.*\\b(float|double)\\b|^ +\\d+: ([fd](a?load|a?store|const|add|sub|mul|div|rem|neg|cmp|2)|[il]2[fd])");

    @Test
    void caseConversionsIgnoreTheDefaultLocale() {
        noClasses()
                .should()
                .accessTargetWhere(
                        describe(
                                "the target converts case in the default locale",
                                (JavaAccess<?> access) -> access.getTarget()
                                        .getFullName()
                                        .matches(
                                                "java\\.lang\\.String\\.to(Lower|Upper)Case\\(\\)|.*\\.WRITE_ENUMS_TO_LOWERCASE")))
                .check(ALL_CLASSES);
    }

    @Test
    void modulesDependInOneDirection() {
        LayeredArchitecture architecture = layeredArchitecture().consideringOnlyDependenciesInLayers();
        for (String module : List.of(
                "core",
                "protocol",
                "scenario",
                "replication",
                "client",
                "shard",
                "control",
                "gateway",
                "server",
                "simulation",
                "faultcheck",
                "cli")) {
            architecture = architecture.optionalLayer(module).definedBy("org.gridmarket." + module + "..");
        }
        architecture
                .whereLayer("core")
                .mayNotAccessAnyLayer()
                .whereLayer("replication")
                .mayNotAccessAnyLayer()
                .whereLayer("protocol")
                .mayOnlyAccessLayers("core")
                .whereLayer("scenario")
                .mayOnlyAccessLayers("core")
                .whereLayer("client")
                .mayOnlyAccessLayers("core", "protocol")
                .whereLayer("shard")
                .mayOnlyAccessLayers("core", "protocol", "scenario", "replication")
                .whereLayer("control")
                .mayOnlyAccessLayers("core", "protocol", "client", "replication", "shard")
                .whereLayer("gateway")
                .mayOnlyAccessLayers("core", "protocol", "scenario", "client")
                .whereLayer("server")
                .mayOnlyAccessLayers(
                        "core", "protocol", "scenario", "client", "replication", "shard", "control", "gateway")
                .whereLayer("simulation")
                .mayOnlyAccessLayers("core", "protocol", "scenario", "client")
                .check(ALL_CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("org.gridmarket.(**)").should().beFreeOfCycles().check(ALL_CLASSES);
    }

    @Test
    void onlyMigrationKnowsEarlierLayouts() {
        MIGRATION_RULE.check(ALL_CLASSES);
    }

    @Test
    void migrationRuleDetectsViolation() {
        assertThat(MIGRATION_RULE
                        .evaluate(new ClassFileImporter().importClasses(ReadsFormatVersion.class))
                        .hasViolation())
                .isTrue();
    }

    @Test
    void coreUsesNoIoThreadClockOrRandomness() {
        PURITY_RULE.check(CORE_CLASSES);
    }

    /** A wall clock that jumps must not decide an election or expire stored data. */
    @Test
    void replicationReadsNoWallClock() {
        noClasses()
                .that()
                .resideInAPackage("org.gridmarket.replication..")
                .should()
                .accessTargetWhere(describe(
                        "the target reads the wall clock",
                        (JavaAccess<?> access) -> access.getName().matches("currentTimeMillis|now")))
                .check(ALL_CLASSES);
    }

    /** A rename is durable only after an fsync of its directory. */
    @Test
    void onlyDurableFilesRenames() {
        noClasses()
                .that()
                .resideOutsideOfPackages("org.gridmarket.files", "org.gridmarket.faultcheck..")
                .should()
                .callMethod(Files.class, "move", Path.class, Path.class, CopyOption[].class)
                .check(ALL_CLASSES);
    }

    @Test
    void coreUsesNoFloatingPoint() {
        assertThat(CORE_CLASSES).isNotEmpty();
        assertThat(findFloatingPointClasses(CORE_CLASSES)).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(
            classes = {UsesFile.class, UsesThread.class, UsesClock.class, UsesClockReference.class, UsesRandom.class})
    void purityRuleDetectsViolation(Class<?> type) {
        assertThat(PURITY_RULE
                        .evaluate(new ClassFileImporter().importClasses(type))
                        .hasViolation())
                .isTrue();
    }

    @Test
    void floatingPointCheckDetectsIntermediateValue() {
        assertThat(findFloatingPointClasses(
                        new ClassFileImporter().importClasses(UsesFloatingPoint.class, UsesFile.class)))
                .singleElement()
                .asString()
                .contains("UsesFloatingPoint");
    }

    /** Disassembles the classes, since ArchUnit sees signatures but not arithmetic. */
    private static List<String> findFloatingPointClasses(JavaClasses classes) {
        List<String> arguments = new ArrayList<>(List.of("-c", "-p"));
        classes.forEach(
                type -> arguments.add(type.getSource().orElseThrow().getUri().toString()));
        StringWriter output = new StringWriter();
        PrintWriter writer = new PrintWriter(output);
        int exitCode =
                ToolProvider.findFirst("javap").orElseThrow().run(writer, writer, arguments.toArray(String[]::new));
        assertThat(exitCode).as(output::toString).isZero();
        return Pattern.compile("Compiled from .*\\R")
                .splitAsStream(output.toString())
                .filter(FLOATING_POINT.asPredicate())
                .map(listing -> listing.lines().findFirst().orElseThrow())
                .toList();
    }

    static final class ReadsFormatVersion {
        final int version = Codec.createWriter().getVersion();
    }

    static final class UsesFile {
        final boolean exists = new File("file").exists();
    }

    static final class UsesThread {
        final long count = List.of(1).parallelStream().count();
    }

    static final class UsesClock {
        final Instant time = Instant.now();
    }

    static final class UsesClockReference {
        final LongSupplier clock = System::nanoTime;
    }

    static final class UsesRandom {
        final int value = new Random(1).nextInt();
    }

    static final class UsesFloatingPoint {
        long scale(long value) {
            return (long) (value * 0.7);
        }
    }
}
