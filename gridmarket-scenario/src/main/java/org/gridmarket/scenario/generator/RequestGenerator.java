package org.gridmarket.scenario.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.Side;

/**
 * Models one device's needs on one day. Times are local hours, where 24 and later lie on the next morning. The windows
 * of a device's requests do not overlap, so all of them are feasible together.
 */
final class RequestGenerator {
    private static final double CANCEL_PROBABILITY = 0.07;
    private static final double PLUG_IN_PROBABILITY = 0.75;
    private static final double EARLIEST_ARRIVAL_HOUR = 14.25;
    private static final double LATEST_ARRIVAL_HOUR = 22.5;
    private static final double MIN_WINDOW_HOURS = 1;

    private final GeneratorOptions options;
    private final ScenarioCalendar calendar;
    private final Home home;
    private final Device device;
    private final int dayIndex;
    private final RandomSource random;
    private final double arrivalHour;
    private final double departureHour;
    private final List<Request> requests = new ArrayList<>(2);

    private RequestGenerator(
            GeneratorOptions options, ScenarioCalendar calendar, Home home, Device device, int dayIndex) {
        this.options = options;
        this.calendar = calendar;
        this.home = home;
        this.device = device;
        this.dayIndex = dayIndex;
        random = new RandomSource(options.seed(), "requests", device.id(), dayIndex);
        arrivalHour = Math.max(
                EARLIEST_ARRIVAL_HOUR, Math.min(LATEST_ARRIVAL_HOUR, random.nextNormal(home.arrivalHour(), 0.35)));
        departureHour = 24 + random.nextNormal(home.departureHour(), 0.15);
    }

    /** Emits the requests of all of the home's devices on all days. */
    static void generateRequests(
            GeneratorOptions options, ScenarioCalendar calendar, Home home, Consumer<Request> action) {
        for (Device device : home.devices()) {
            for (int dayIndex = 0; dayIndex < calendar.getDayCount(); dayIndex++) {
                new RequestGenerator(options, calendar, home, device, dayIndex)
                        .generateDay()
                        .forEach(action);
            }
        }
    }

    private List<Request> generateDay() {
        switch (device.kind()) {
            case EV -> addVehicleRequests();
            case HEAT_PUMP -> addHeatPumpRequests();
            case BATTERY -> addBatteryRequests();
            case HOT_WATER -> addHotWaterRequest();
        }
        return requests;
    }

    private void addVehicleRequests() {
        if (!random.nextBoolean(PLUG_IN_PROBABILITY)) {
            return;
        }
        // The vehicle is plugged in shortly before its order arrives, so the window has begun.
        double startHour = arrivalHour - random.nextUniform(0, 0.1);
        double energyKwh = Math.min(60, 14 * random.nextFactor(0.55));
        if (device.maxExportWatts() > 0) {
            double exportKwh = random.nextUniform(3, 8);
            startHour = Math.max(startHour, addExportRequest(exportKwh));
            energyKwh += exportKwh;
        }
        addRequest(Side.BUY, energyKwh, arrivalHour, startHour, departureHour);
    }

    private void addHeatPumpRequests() {
        double meanKw = 0.25
                * device.maxImportWatts()
                / 1000
                * calendar.getWeather(dayIndex).heatingFactor()
                * random.nextFactor(0.2);
        double nightHour = random.nextUniform(22.5, 23.75);
        addRequest(Side.BUY, meanKw * (nightHour - arrivalHour), arrivalHour, arrivalHour - 0.25, nightHour);
        addRequest(Side.BUY, meanKw * (departureHour - nightHour), arrivalHour + 0.1, nightHour, departureHour);
    }

    private void addBatteryRequests() {
        double energyKwh =
                Math.max(device.maxImportWatts(), device.maxExportWatts()) / 1000.0 * random.nextUniform(0.9, 1.8);
        double startHour = Math.max(addExportRequest(0.9 * energyKwh), random.nextUniform(22, 24));
        // In summer, rooftop solar provides most of the charge.
        addRequest(Side.BUY, isSolarDay() ? 0.3 * energyKwh : energyKwh, arrivalHour + 0.1, startHour, departureHour);
    }

    private void addHotWaterRequest() {
        double energyKwh = 5 * random.nextFactor(0.3);
        if (isSolarDay() && random.nextBoolean(0.5)) {
            addRequest(
                    Side.BUY,
                    energyKwh,
                    getMorningHour(),
                    toNextHalfHour(Math.max(9, getMorningHour())),
                    toNextHalfHour(random.nextUniform(15, 17)));
        } else {
            addRequest(Side.BUY, energyKwh, arrivalHour, arrivalHour + random.nextUniform(0, 2), departureHour - 0.5);
        }
    }

    /** Sells at midday on a solar day and into the evening peak otherwise. Returns the end of the window. */
    private double addExportRequest(double energyKwh) {
        double endHour = isSolarDay() ? random.nextUniform(14.5, 16) : toNextHalfHour(random.nextUniform(20.5, 22.5));
        if (isSolarDay()) {
            addRequest(Side.SELL, energyKwh, getMorningHour(), random.nextUniform(9.5, 11), endHour);
        } else {
            addRequest(Side.SELL, energyKwh, arrivalHour, toNextHalfHour(Math.max(16, arrivalHour)), endHour);
        }
        return endHour;
    }

    /** Aligns the windows of orders against the congested direction, because only a whole slot gives relief. */
    private static double toNextHalfHour(double hour) {
        return Math.ceil(2 * hour) / 2;
    }

    private boolean isSolarDay() {
        return options.kind() == ScenarioKind.EXPORT_CONGESTION;
    }

    /** Maps the arrival time onto the morning, so that a home is early or late at both times of day. */
    private double getMorningHour() {
        return options.kind().getStartHour() + 0.25 + 0.6 * (arrivalHour - EARLIEST_ARRIVAL_HOUR);
    }

    private void addRequest(Side side, double energyKwh, double placeHour, double startHour, double deadlineHour) {
        long powerWatts = side == Side.BUY ? device.maxImportWatts() : device.maxExportWatts();
        long timeMillis = calendar.toMillis(dayIndex, placeHour);
        long startMillis = toWholeMinute(startHour);
        long deadlineMillis = toWholeMinute(deadlineHour);
        long energyWh =
                Request.limitEnergyWh(1000 * energyKwh, powerWatts, Math.max(timeMillis, startMillis), deadlineMillis);
        if (energyWh > 0 && deadlineHour - Math.max(placeHour, startHour) >= MIN_WINDOW_HOURS) {
            OrderTerms terms = new OrderTerms(
                    side, energyWh, startMillis, deadlineMillis, powerWatts, home.serviceLevel(), drawLimitPrice(side));
            requests.add(new Request(
                    device, dayIndex, requests.size() + 1, timeMillis, terms, random.nextBoolean(CANCEL_PROBABILITY)));
        }
    }

    private int drawLimitPrice(Side side) {
        boolean hasLimitPrice = random.nextBoolean(
                switch (home.serviceLevel()) {
                    case GOLD -> 0;
                    case SILVER -> 0.1;
                    case BRONZE -> 0.4;
                });
        double lowestSellPounds = isSolarDay() ? -90 : 10;
        double pounds = side == Side.BUY
                ? random.nextUniform(90, 450)
                : random.nextUniform(lowestSellPounds, lowestSellPounds + 70);
        return hasLimitPrice && options.hasLimitPrices() ? 100 * (int) pounds : OrderTerms.NO_LIMIT_PRICE;
    }

    private long toWholeMinute(double hour) {
        long millis = calendar.toMillis(dayIndex, hour);
        return millis - millis % ScenarioCalendar.MINUTE_MILLIS;
    }
}
