package org.gridmarket.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.ProtocolMessageEnum;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.gridmarket.core.InputBounds;
import org.gridmarket.core.InvalidInputException;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.network.BaseLoad;
import org.gridmarket.core.network.Device;
import org.gridmarket.core.network.DeviceKind;
import org.gridmarket.core.network.Direction;
import org.gridmarket.core.network.EnrolmentHistory;
import org.gridmarket.core.network.FeederSwitch;
import org.gridmarket.core.network.FileRow;
import org.gridmarket.core.network.MeasuredFlow;
import org.gridmarket.core.network.NetworkNode;
import org.gridmarket.core.network.NodeKind;
import org.gridmarket.core.network.Ownership;
import org.gridmarket.core.network.ScheduledLimit;
import org.gridmarket.core.order.Action;
import org.gridmarket.core.order.EventType;
import org.gridmarket.core.order.OrderStatus;
import org.gridmarket.core.order.OrderTerms;
import org.gridmarket.core.order.RefusalReason;
import org.gridmarket.core.order.ServiceLevel;
import org.gridmarket.core.order.Side;
import org.gridmarket.core.pricing.SlotSupply;
import org.gridmarket.core.pricing.Tranche;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.SettlementRow;
import org.gridmarket.core.view.ChangeStatus;
import org.gridmarket.core.view.DeviceDetail;
import org.gridmarket.core.view.Explanation;
import org.gridmarket.core.view.MarketDetail;
import org.gridmarket.core.view.MarketOverview;
import org.gridmarket.core.view.Quote;
import org.gridmarket.core.view.Quote.SlotPrice;
import org.gridmarket.protocol.v1.OperationProto;
import org.gridmarket.protocol.v1.OrderProto;
import org.gridmarket.protocol.v1.QuoteBatch;
import org.gridmarket.protocol.v1.QuoteUpdate;
import org.gridmarket.protocol.v1.TradeResponse;
import org.gridmarket.protocol.v1.ViewProto;
import org.junit.jupiter.api.Test;

class MessageCodecTest {
    private static final NetworkNode FEEDER = new NetworkNode("f", "g", NodeKind.FEEDER, 1, 2);
    private static final Device DEVICE = new Device("d", "h", "f", DeviceKind.BATTERY, 3, 4);
    private static final SlotPrice PRICE = new SlotPrice(1_800_000, -5, 6, 7);
    private static final Money MONEY = new Money(8, 9, -10, 11, -12, 13);

    @Test
    void numbersEveryEnumAsTheCoreOrdersIt() {
        assertSameNames(Action.values(), OrderProto.Action.values(), "ACTION_");
        assertSameNames(Side.values(), OrderProto.Side.values(), "SIDE_");
        assertSameNames(ServiceLevel.values(), OrderProto.ServiceLevel.values(), "SERVICE_LEVEL_");
        assertSameNames(EventType.values(), OrderProto.EventType.values(), "EVENT_TYPE_");
        assertSameNames(OrderStatus.values(), OrderProto.OrderStatus.values(), "ORDER_STATUS_");
        assertSameNames(RefusalReason.values(), OrderProto.RefusalReason.values(), "REFUSAL_REASON_");
        assertSameNames(NodeKind.values(), OperationProto.NodeKind.values(), "NODE_KIND_");
        assertSameNames(DeviceKind.values(), OperationProto.DeviceKind.values(), "DEVICE_KIND_");
        assertSameNames(Explanation.Constraint.values(), ViewProto.Constraint.values(), "CONSTRAINT_");
    }

    @Test
    void convertsEveryOperation() {
        List<Operation> onMarkets = List.of(
                new Operation.AddMarket(FEEDER, List.of("g"), List.of()),
                new Operation.AddMarket(new NetworkNode("g", null, NodeKind.GSP, 1, 2), List.of(), List.of("f")),
                new Operation.OpenMarket("f", true, 1, 2, true),
                new Operation.AddChild("s", "f", true),
                new Operation.ConfirmChildren("s", List.of("f")),
                new Operation.EndReservation("s", "f"),
                new Operation.AddChild("g", "f"),
                new Operation.EnrolDevices("f", List.of(DEVICE)),
                new Operation.ChangeDevice("f", "d", 0L, null, 3L, ""),
                new Operation.ChangeDevice("f", "d", null, 2L, null, null),
                new Operation.RemoveDevices("f", List.of("d")),
                new Operation.SetBaseLoad("f", List.of(new BaseLoad(1_800_000, -5))),
                new Operation.PublishSupply("g", List.of(new SlotSupply(1_800_000, List.of(new Tranche(-1, 2))))),
                new Operation.SetLimit("f", 1, 2, 3, 4),
                new Operation.SetLimit("f", 1, 2, ScheduledLimit.NORMAL, ScheduledLimit.UNCHANGED, new FileRow(-7, 3)),
                new Operation.AddLimit("f", "id", 1, 2, 0, 4),
                new Operation.AddLimit(
                        "f", "id", 0, InputBounds.MAX_TIME_MILLIS, ScheduledLimit.UNCHANGED, 0, true, true),
                new Operation.RemoveLimit("f", "id"),
                new Operation.SetBaseLoad("f", List.of(), 0),
                new Operation.SetBaseLoad("f", List.of(new BaseLoad(1_800_000, -1), new BaseLoad(3_600_000, 0))),
                new Operation.SetBaseLoad("f", List.of(new BaseLoad(3_600_000, -1), new BaseLoad(1_800_000, 0))),
                new Operation.PublishSupply("f", List.of(), 5),
                new Operation.SetRating("f", 0, ScheduledLimit.UNCHANGED),
                new Operation.SetRating("f", ScheduledLimit.UNCHANGED, 5),
                new Operation.RetireMarket("f", true),
                new Operation.BeginSwitch("f", List.of("g", "s")),
                new Operation.TransferFeeder("f", List.of("g", "s")),
                new Operation.ConfirmSwitch("f", 5),
                new Operation.AbandonSwitch("f"),
                new Operation.ReportMeasurement("f", 5, -6),
                new Operation.EndMetering("f"),
                new Operation.SetMargin("f", 0),
                new Operation.SetMargin("f", 5));
        Operation configure =
                new Operation.Configure(MarketParameters.DEFAULTS.withValues(Map.of("slot_minutes", 15L)));

        assertThat(onMarkets)
                .<Class<?>>extracting(Object::getClass)
                .containsAll(listImplementations(Operation.OnMarket.class));
        assertThat(onMarkets.stream().map(OperationCodec::encode).map(OperationCodec::decode))
                .isEqualTo(onMarkets);
        assertThat(OperationCodec.decode(OperationCodec.encode(configure))).isEqualTo(configure);
        assertThatThrownBy(() -> OperationCodec.decode(OperationProto.Operation.getDefaultInstance()))
                .isInstanceOf(InvalidInputException.class);
    }

    @Test
    void convertsMarketViews() {
        MarketOverview overview = new MarketOverview(
                FEEDER,
                true,
                1,
                2,
                3,
                10,
                -4,
                5,
                6,
                -7,
                8,
                9,
                false,
                new ChangeStatus(2, 1, 3, List.of("c"), new ChangeStatus.Overload(Direction.EXPORT, 4, 5)),
                11,
                12,
                true,
                new MeasuredFlow(13, -14, 15, 16, true),
                true,
                new FeederSwitch(
                        FeederSwitch.Phase.TRANSFERRED,
                        List.of("g", "s"),
                        List.of("g", "t"),
                        Map.of("s", 1L, "t", 2L)));
        MarketDetail.Flow importFlow = new MarketDetail.Flow(1, -2, -3, -4, -5, -6, 7, List.of(-8, 9));
        MarketDetail.Flow exportFlow = new MarketDetail.Flow(7, 6, 5, 4, 3, 2, 1, List.of());
        MarketDetail market = new MarketDetail(
                overview,
                List.of("c"),
                1,
                List.of(2, 3, 4),
                MONEY,
                5,
                List.of(
                        new MarketDetail.Slot(6, PRICE, -7, importFlow, exportFlow),
                        new MarketDetail.Slot(8, null, 9, exportFlow, importFlow)),
                List.of(new ScheduledLimit("id", Direction.EXPORT, 1, 2, 3)),
                true,
                4);
        Quote quote = new Quote("f", 1, 2, 3, List.of(PRICE));
        SettlementRow row = new SettlementRow(1, "f", MONEY);

        assertThat(MarketViewCodec.decode(MarketViewCodec.encode(market))).isEqualTo(market);
        assertThat(MarketViewCodec.decode(MarketViewCodec.encode(quote))).isEqualTo(quote);
        assertThat(MarketViewCodec.decode(MarketViewCodec.encode(row))).isEqualTo(row);
    }

    @Test
    void convertsDeviceViews() {
        for (int limitPrice : List.of(0, OrderTerms.NO_LIMIT_PRICE)) {
            OrderTerms terms = new OrderTerms(Side.SELL, 1, 2, 3, 4, ServiceLevel.BRONZE, limitPrice);
            DeviceDetail.Order order = new DeviceDetail.Order(
                    "o", terms, OrderStatus.PARTIAL, 5, List.of(new DeviceDetail.Fill(6, 7, -8, -9)));
            DeviceDetail device = new DeviceDetail(
                    DEVICE,
                    true,
                    1,
                    2,
                    -1,
                    List.of(order),
                    List.of(new DeviceDetail.Fill(5, 6, -7, -8)),
                    List.of(new Ownership.Transfer("acme", 1, 9)),
                    "",
                    new EnrolmentHistory(List.of(new EnrolmentHistory.Absence(3, 4)), 5));
            Explanation explanation = new Explanation(
                    "f",
                    order,
                    1,
                    2,
                    3,
                    4,
                    5,
                    7000,
                    List.of(
                            new Explanation.Slot(6, 7, PRICE, Explanation.Constraint.HOLDBACK, "g"),
                            new Explanation.Slot(8, 0, null, Explanation.Constraint.NOT_OPEN, null)));

            assertThat(DeviceViewCodec.decode(DeviceViewCodec.encode(device))).isEqualTo(device);
            assertThat(DeviceViewCodec.decode(DeviceViewCodec.encode(explanation)))
                    .isEqualTo(explanation);
        }
    }

    @Test
    void sendsOnlyTheChangedSlotsOfAQuote() throws InvalidProtocolBufferException {
        SlotPrice second = new SlotPrice(3_600_000, 1, 0, 0);
        SlotPrice repriced = new SlotPrice(3_600_000, 1, 50, 0);
        QuoteEncoder sender = new QuoteEncoder();
        QuoteEncoder.Prices prices = new QuoteEncoder.Prices();
        QuoteUpdateDecoder receiver = new QuoteUpdateDecoder();
        List<Integer> sentSlotCounts = new ArrayList<>();
        for (List<SlotPrice> slots : List.of(
                List.of(PRICE, second),
                List.of(PRICE, second),
                List.of(PRICE, repriced),
                List.of(repriced),
                List.<SlotPrice>of())) {
            Quote quote = new Quote("f", sentSlotCounts.size(), 20, 30, slots);

            sender.addUpdate("f", quote.version(), 20, 30, sender.updatePrices(prices, slots));
            sender.addUpdate("f", quote.version(), 20, 30, sender.encodeComplete(prices));
            QuoteBatch batch = TradeResponse.parseFrom(sender.finishResponse(false))
                    .getItems(0)
                    .getQuotes();
            QuoteUpdate update = batch.getUpdates(0);

            assertThat(receiver.decode(update)).isEqualTo(quote);
            assertThat(new QuoteUpdateDecoder().decode(batch.getUpdates(1))).isEqualTo(quote);
            sentSlotCounts.add(update.getSlotsCount() / 4);
        }
        assertThat(sentSlotCounts).containsExactly(2, 0, 1, 1, 0);
    }

    private static void assertSameNames(Enum<?>[] coreValues, Enum<?>[] schemaValues, String prefix) {
        // The generated enum also has UNSPECIFIED and UNRECOGNIZED.
        assertThat(schemaValues).hasSize(coreValues.length + 2);
        for (Enum<?> value : coreValues) {
            Enum<?> schemaValue = schemaValues[value.ordinal() + 1];
            assertThat(schemaValue.name()).isEqualTo(prefix + value.name());
            assertThat(((ProtocolMessageEnum) schemaValue).getNumber()).isEqualTo(value.ordinal() + 1);
        }
    }

    private static List<Class<?>> listImplementations(Class<?> type) {
        return type.isSealed()
                ? Stream.of(type.getPermittedSubclasses())
                        .flatMap(subtype -> listImplementations(subtype).stream())
                        .toList()
                : List.of(type);
    }
}
