package org.gridmarket.simulation.report;

import static org.gridmarket.simulation.statistics.SummaryFormat.formatPercent;
import static org.gridmarket.simulation.statistics.SummaryFormat.formatPrice;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.gridmarket.simulation.statistics.EventTotals;
import org.gridmarket.simulation.statistics.NodeLoading;
import org.gridmarket.simulation.statistics.SlotSeries;
import org.gridmarket.simulation.statistics.Summary;

/** The report's sections on prices, accounts and curtailment. */
final class MoneySection {
    private static final int RENT_ROW_COUNT = 10;

    private final List<Allocation> allocations;
    private final Allocation market;
    private final EventTotals totals;
    private final Axis slotAxis;

    MoneySection(List<Allocation> allocations) {
        this.allocations = allocations;
        this.market = allocations.get(0);
        this.totals = market.statistics().getTotals();
        this.slotAxis = Axis.ofSlots(market.statistics());
    }

    void writeTo(Html html) {
        html.addHeading(
                "Prices",
                "Mean prices and volumes by slot of delivery, net of releases. Buyers pay the energy price plus congestion rent.");
        html.addCharts(List.of(buildPriceChart(), buildVolumeChart()));
        html.addHeading(
                "Money",
                "Charges equal the payments to devices and to supply, plus what the markets keep. Congestion rent is"
                        + " earned by network limits. The release margin is the value of cancelled energy above its refund. The"
                        + " supply spread is paid by trades that exceed their feeder's part of a supply tranche.");
        writeAccounts(html);
        writeUnfundedPremium(html);
        writeRentEarners(html);
        writeCurtailment(html);
    }

    private LineChart buildPriceChart() {
        LineChart chart = new LineChart("Mean price (GBP/MWh)", slotAxis);
        chart.addSeries(
                "Paid by buyers",
                "market",
                slot -> (double) totals.charged.get(slot) / totals.boughtWh.get(slot) / 100);
        chart.addSeries(
                "Paid to sellers",
                "supply",
                slot -> (double) totals.paidToDevices.get(slot) / totals.soldWh.get(slot) / 100);
        chart.addSeries(
                "Rent per MWh traded",
                "base",
                slot -> (double) totals.networkRent.get(slot)
                        / (totals.boughtWh.get(slot) + totals.soldWh.get(slot))
                        / 100);
        return chart;
    }

    private LineChart buildVolumeChart() {
        LineChart chart = new LineChart("Flexible energy per slot (MWh)", slotAxis);
        chart.addSeries("Bought", "market", slot -> totals.boughtWh.get(slot) / 1e6);
        chart.addSeries("Sold", "supply", slot -> totals.soldWh.get(slot) / 1e6);
        return chart;
    }

    private void writeAccounts(Html html) {
        html.addTable(
                buildRow("Account", Allocation::label),
                List.of(
                        buildAccountRow("Charged to buyers", sums -> sums.charged),
                        buildAccountRow("Paid to devices", sums -> sums.paidToDevices),
                        buildAccountRow("Paid to supply", sums -> sums.paidToSupply),
                        buildAccountRow("Congestion rent", sums -> sums.networkRent),
                        buildAccountRow("Release margin", sums -> sums.releaseMargin),
                        buildAccountRow("Supply spread", sums -> sums.supplySpread),
                        buildRow(
                                "Rent as a share of charges",
                                run -> formatPercent(run.summary().money().rentPercentOfCharges())),
                        buildRow(
                                "Supply cost",
                                run -> formatPrice(run.summary().money().supplyCostPerMwh()))));
    }

    private void writeUnfundedPremium(Html html) {
        if (allocations.stream()
                .anyMatch(run -> run.statistics().getTotals().unfundedPremium.computeSum() != 0)) {
            html.addTable(
                    buildRow("Paid from the congestion rent", Allocation::label),
                    List.of(buildAccountRow(
                            "Unfunded premium: relief that no order paid for", sums -> sums.unfundedPremium)));
        }
    }

    private List<String> buildAccountRow(String label, Function<EventTotals, SlotSeries> account) {
        return buildRow(
                label,
                run -> Labels.formatMoney(
                        account.apply(run.statistics().getTotals()).computeSum()));
    }

    private List<String> buildRow(String label, Function<Allocation, String> formatter) {
        List<String> row = new ArrayList<>(List.of(label));
        allocations.forEach(allocation -> row.add(formatter.apply(allocation)));
        return row;
    }

    private void writeRentEarners(Html html) {
        List<List<String>> rows = market.statistics().getLoading().getNodes().stream()
                .filter(node -> node.getRent() > 0)
                .sorted(Comparator.comparingLong(NodeLoading::getRent).reversed())
                .limit(RENT_ROW_COUNT)
                .map(node -> List.of(
                        node.getNode().id(),
                        Labels.formatKind(node.getNode().kind()),
                        Labels.formatCount(node.getDeviceCount()),
                        Labels.formatMoney(node.getRent())))
                .toList();
        if (!rows.isEmpty()) {
            html.addTable(List.of("Markets that earned the most rent", "Kind", "Devices", "Rent"), rows);
        }
    }

    private void writeCurtailment(Html html) {
        Summary.Curtailment curtailment = market.summary().curtailment();
        if (curtailment.eventCount() == 0) {
            html.addHeading("Curtailment", "No firm schedule was curtailed.");
            return;
        }
        html.addHeading(
                "Curtailment",
                Labels.formatCount(curtailment.eventCount()) + " events curtailed "
                        + Labels.formatEnergy(curtailment.energyWh())
                        + ", or " + formatPercent(curtailment.percentOfFilled())
                        + " of the filled energy, to meet lower limits. That energy was refunded and queued again.");
        LineChart chart = new LineChart("Curtailed energy per slot (kWh)", slotAxis);
        allocations.forEach(run -> chart.addSeries(
                run.label(),
                run.styleClass(),
                slot -> run.statistics().getTotals().curtailedWh.get(slot) / 1e3));
        html.addCharts(List.of(chart));
    }
}
