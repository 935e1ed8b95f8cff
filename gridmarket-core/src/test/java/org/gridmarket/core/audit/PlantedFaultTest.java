package org.gridmarket.core.audit;

import static java.math.BigInteger.ONE;
import static java.math.BigInteger.ZERO;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.gridmarket.core.market.MarketMessage;
import org.gridmarket.core.market.MarketShard;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.market.ShardOutput;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.Command;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;
import org.junit.jupiter.api.Test;

/** Passes the real engine's output to the audits, with one value changed. */
class PlantedFaultTest implements ShardOutput {
    private static final long START_MILLIS = 1_800_000_000_000L;
    private static final long SLOT_MILLIS = 1_800_000;

    private final Violations violations = new Violations();
    private final EventAudit events = new EventAudit(violations);
    private final MoneyAudit money = new MoneyAudit(violations);
    private UnaryOperator<DeviceEvent> eventFault = UnaryOperator.identity();
    private UnaryOperator<Posting> postingFault = UnaryOperator.identity();
    private Money ledgerError = Money.ZERO;

    @Test
    void passesUnchangedOutput() {
        assertThat(listFailedChecks()).isEmpty();
        assertThat(events.getDecisionCount()).isEqualTo(2);
    }

    @Test
    void findsARepeatedEventSequence() {
        replaceEventValue("getSequence", sequence -> 1L);
        assertThat(listFailedChecks()).containsExactly(Check.EVENT_SEQUENCE);
    }

    @Test
    void findsAMissingEvent() {
        replaceEventValue("getSequence", sequence -> (long) sequence + 1);
        assertThat(listFailedChecks()).containsExactly(Check.EVENT_SEQUENCE);
    }

    @Test
    void findsACommandThatWasDecidedTwice() {
        replaceEventValue("getCommand", command -> createCommand(1, Action.PLACE, 3000));
        assertThat(listFailedChecks()).containsExactly(Check.ONE_DECISION);
    }

    @Test
    void findsAnOldQuote() {
        replaceEventValue("getQuoteAgeMillis", ageMillis -> 1001);
        assertThat(listFailedChecks()).containsExactly(Check.QUOTE_AGE);
    }

    @Test
    void findsAFillInThePast() {
        replaceEventValue("getTimeMillis", millis -> START_MILLIS + SLOT_MILLIS + 1);
        assertThat(listFailedChecks()).containsExactly(Check.SCHEDULE);
    }

    @Test
    void findsAChargeThatIsOneUnitTooHigh() {
        replaceEventValue("getChangeAmount", amount -> (long) amount + 1);
        assertThat(listFailedChecks()).containsExactly(Check.MONEY);
    }

    @Test
    void findsALedgerThatBalancesOnlyThroughItsRent() {
        ledgerError = new Money(0, 0, -1, 1);
        assertThat(listFailedChecks()).containsExactly(Check.MONEY);
    }

    @Test
    void findsAnUnfundedPremiumWithoutAPosting() {
        ledgerError = new Money(ZERO, ZERO, ZERO, ZERO, ZERO, ZERO, ONE);
        assertThat(listFailedChecks()).containsExactly(Check.MONEY);
    }

    @Test
    void findsRentOnTheWrongMarket() {
        postingFault = posting -> new Posting(
                posting.feederId(),
                posting.slotStartMillis(),
                posting.energyWh(),
                posting.deviceAmount(),
                posting.supplyAmount(),
                List.of(posting.rentByDepth().get(0) + 1, posting.rentByDepth().get(1) - 1),
                posting.supplySpread(),
                false);
        assertThat(listFailedChecks()).containsExactly(Check.MONEY);
    }

    @Override
    public long onEvent(DeviceEvent event) {
        events.accept(eventFault.apply(event));
        money.accept(eventFault.apply(event));
        return event.getSequence();
    }

    @Override
    public void onMessage(MarketMessage message) {}

    @Override
    public boolean acceptsPostings() {
        return true;
    }

    @Override
    public void onPosting(Posting posting) {
        money.accept(postingFault.apply(posting));
    }

    private void replaceEventValue(String methodName, UnaryOperator<Object> replacement) {
        eventFault = event -> (DeviceEvent) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {DeviceEvent.class}, (proxy, method, arguments) -> {
                    Object value = method.invoke(event, arguments);
                    return method.getName().equals(methodName) ? replacement.apply(value) : value;
                });
    }

    private List<Check> listFailedChecks() {
        MarketShard shard = new MarketShard(this);
        shard.advanceClock(1, START_MILLIS, 0);
        for (Operation operation : listSetupOperations()) {
            shard.apply(operation);
            money.apply(operation);
        }
        for (int tick = 1; tick <= 8; tick++) {
            shard.advanceClock(1, START_MILLIS + 250L * tick, 250L * tick);
            shard.tick();
        }
        shard.execute(createCommand(1, Action.PLACE, 3000));
        shard.execute(createCommand(2, Action.AMEND, 2000));
        money.accept(new SettlementRow(START_MILLIS + SLOT_MILLIS, "feeder", ledgerError));
        money.compare(shard.getQueries().listSettlement(0, Long.MAX_VALUE));
        return Stream.of(Check.values())
                .filter(check -> violations.getCount(check) > 0)
                .toList();
    }

    private static List<Operation> listSetupOperations() {
        return List.of(
                new Operation.AddMarket(
                        new NetworkNode("root", null, NodeKind.GSP, 50_000, 0), List.of(), List.of("feeder")),
                new Operation.AddMarket(
                        new NetworkNode("feeder", "root", NodeKind.FEEDER, 50_000, 0), List.of("root"), List.of()),
                new Operation.EnrolDevices(
                        "feeder", List.of(new Device("ev", "home", "feeder", DeviceKind.EV, 7000, 0))),
                new Operation.OpenMarket("root"),
                new Operation.OpenMarket("feeder"),
                new Operation.PublishSupply(
                        "root",
                        List.of(new SlotSupply(START_MILLIS + SLOT_MILLIS, List.of(new Tranche(5000, 50_000))))));
    }

    private static Command createCommand(long sequence, Action action, long energyWh) {
        OrderTerms terms = new OrderTerms(
                Side.BUY,
                energyWh,
                0,
                START_MILLIS + 2 * SLOT_MILLIS,
                7000,
                ServiceLevel.GOLD,
                OrderTerms.NO_LIMIT_PRICE);
        return new Command("ev", sequence, action, "order", terms, Command.NO_QUOTE);
    }
}
