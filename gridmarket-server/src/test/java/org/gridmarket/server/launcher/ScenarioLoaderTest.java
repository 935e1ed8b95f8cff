package org.gridmarket.server.launcher;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import org.gridmarket.scenario.Scenario;
import org.gridmarket.scenario.ScheduledOperations;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScenarioLoaderTest {
    @Test
    void listsOnlyTheLatestKnownPublicationOfASlot(@TempDir Path directory) throws IOException {
        Files.writeString(
                directory.resolve("network.csv"),
                "node_id,parent_id,kind,import_limit_kw,export_limit_kw\ng,,gsp,10,10\nf,g,feeder,10,10\n");
        Files.writeString(
                directory.resolve("devices.csv"),
                "device_id,home_id,feeder_id,kind,max_import_kw,max_export_kw\nev,h,f,ev,7,0\n");
        Files.writeString(directory.resolve("supply.csv"), """
                published_at,gsp_id,start,price_per_mwh,quantity_kw
                2030-01-15T15:00:00Z,g,2030-01-15T20:00:00Z,50,100
                2030-01-15T16:00:00Z,g,2030-01-15T20:00:00Z,500,100
                2030-01-15T18:00:00Z,g,2030-01-15T20:00:00Z,70,100
                """);
        Scenario scenario = Scenario.open(directory);
        long nowMillis = Instant.parse("2030-01-15T17:00:00Z").toEpochMilli();

        assertThat(new ScenarioLoader(scenario).listKnownOperations(nowMillis, false))
                .containsExactly(
                        ScheduledOperations.listRows(scenario, false).get(1).operation());
    }
}
