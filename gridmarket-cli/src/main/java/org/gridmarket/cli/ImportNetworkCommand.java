package org.gridmarket.cli;

import java.nio.file.Path;
import java.time.LocalDate;
import org.gridmarket.cli.options.CsvOptions;
import org.gridmarket.scenario.generator.ScenarioKind;
import org.gridmarket.scenario.importer.network.BaseLoadOptions;
import org.gridmarket.scenario.importer.network.NetworkImporter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "network",
        description = "Converts a network model to a capacity tree, base load and devices.",
        sortOptions = false,
        footer = """

        An external grid becomes a gsp. A transformer, or a line that leaves one, becomes a node. Any other line \
        becomes a node unless the limit above protects it in both directions. A closed switch merges its buses, an \
        open one removes its branch, and a switch or fuse with a rating limits its branch.

        Parallel branches become one node, limited at the total that fills the first of them. A closed loop becomes \
        one node with its lowest rating. A missing or placeholder rating becomes the lowest known one of that kind \
        and voltage, or 0.

        Storage, and loads with a SimBench charger or heat pump profile, become devices, and those on one bus form a \
        home. The loads of an interior node go to a feeder named 'NODE local'. Motors, Ward equivalents and shunts \
        are constant base load.

        Islands without a supply, impedances, DC elements, compensators, controllers and relays are left out, with a \
        note for each.""")
final class ImportNetworkCommand implements Runnable {
    @Parameters(paramLabel = "PATH", description = "A pandapower JSON file, or a directory of SimBench CSV tables.")
    private Path path = Path.of("");

    @Mixin
    private ScenarioOutput output = new ScenarioOutput();

    @Option(
            names = "--power-factor",
            paramLabel = "F",
            description = "Converts ratings in kVA to limits in kW. Default: ${DEFAULT-VALUE}.")
    private double powerFactor = NetworkImporter.Options.DEFAULTS.powerFactor();

    @Option(
            names = "--margin-percent",
            paramLabel = "N",
            description = "The share of each limit that stays unsold. Default: ${DEFAULT-VALUE}.")
    private int marginPercent = NetworkImporter.Options.DEFAULTS.marginPercent();

    @Option(
            names = "--load-scale",
            paramLabel = "F",
            description = "Multiplies inflexible loads. Default: ${DEFAULT-VALUE}.")
    private double loadScale = BaseLoadOptions.DEFAULTS.loadScale();

    @Option(
            names = "--generation-scale",
            paramLabel = "F",
            description = "Multiplies generators. Default: ${DEFAULT-VALUE}.")
    private double generationScale = BaseLoadOptions.DEFAULTS.generationScale();

    @Option(
            names = "--solar-factor",
            paramLabel = "F",
            description =
                    "Solar output at noon as a share of the stored power, without profiles. Default: ${DEFAULT-VALUE}, a winter day.")
    private double solarFactor = BaseLoadOptions.DEFAULTS.solarFactor();

    @Option(
            names = "--load-profiles",
            paramLabel = "FILE",
            description =
                    "A SimBench LoadProfile.csv. Default: the model's own, or else a household shape that peaks at the stored power.")
    private @Nullable Path loadProfiles;

    @Option(
            names = "--generation-profiles",
            paramLabel = "FILE",
            description =
                    "A SimBench RESProfile.csv. Default: the model's own, or else a midday peak for solar and constant output for the rest.")
    private @Nullable Path generationProfiles;

    @Option(
            names = "--profile-date",
            paramLabel = "YYYY-MM-DD",
            description = "The day to take from the profiles. Default: their first.")
    private @Nullable LocalDate profileDate;

    @Option(names = "--no-model-profiles", description = "Ignores the profiles that are stored with the model.")
    private boolean ignoresModelProfiles;

    @Mixin
    CsvOptions csvOptions = new CsvOptions();

    @Override
    public void run() {
        BaseLoadOptions baseLoad = new BaseLoadOptions(
                loadScale,
                generationScale,
                solarFactor,
                loadProfiles,
                generationProfiles,
                profileDate,
                !ignoresModelProfiles);
        output.writeScenario(NetworkImporter.importNetwork(
                path, new NetworkImporter.Options(powerFactor, marginPercent, baseLoad), ImportCommand::printNote));
        ImportCommand.printNote(
                "limits are ratings at a power factor of " + powerFactor + ", with a margin of " + marginPercent
                        + "%; base load is dated " + ScenarioKind.EVENING_PEAK.getDefaultStartDate()
                        + ", and loads and solar generators without a profile follow a synthetic shape");
        System.out.println("Add supply and orders with: gridmarket generate evening-peak --network "
                + output.getDirectory() + " --output-directory DIRECTORY");
    }
}
