package org.gridmarket.simulation.statistics;

import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.simulation.SmallScenario;
import org.gridmarket.simulation.report.Report;
import org.gridmarket.simulation.virtual.Simulation;
import org.gridmarket.simulation.virtual.SimulationOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfundedPremiumTest {
    @Test
    void reportShowsItUnlessItIsZero(@TempDir Path directory) throws IOException {
        SmallScenario.writeScenario(directory);
        Scenario scenario = Scenario.open(directory);
        RunStatistics run = new Simulation(scenario, SimulationOptions.of(scenario.getParameters()), reason -> {})
                .runWithoutResultFiles();
        Path file = directory.resolve(Report.FILE_NAME);
        Report.writeReport(file, "run", run, null);
        assertThat(Files.readString(file)).doesNotContain("Unfunded premium");

        Money money = new Money(ZERO, ZERO, ZERO, ZERO, ZERO, ZERO, BigInteger.valueOf(725_000_000));
        run.getTotals().add(new SettlementRow(scenario.getStartMillis(), SmallScenario.FEEDER_ID, money));
        Report.writeReport(file, "run", run, null);

        assertThat(Files.readString(file)).contains("Unfunded premium", "7.25");
    }
}
