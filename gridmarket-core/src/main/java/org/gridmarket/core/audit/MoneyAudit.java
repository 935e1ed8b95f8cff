package org.gridmarket.core.audit;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.gridmarket.core.IntegerMath;
import org.gridmarket.core.config.MarketParameters;
import org.gridmarket.core.market.Operation;
import org.gridmarket.core.order.DeviceEvent;
import org.gridmarket.core.order.FillKind;
import org.gridmarket.core.settlement.Money;
import org.gridmarket.core.settlement.Posting;
import org.gridmarket.core.settlement.SettlementRow;

/**
 * Recomputes each account from its own source, and compares it with the settlement that the markets report. Device
 * accounts come from the events, and the supplier's and each rent from their components of each
 * posting. No account is derived from the others. It is not thread-safe.
 */
public final class MoneyAudit {
    private final Violations violations;
    private final Map<String, Long2ObjectMap<Accounts>> ledgersByNodeId = new HashMap<>();

    /** For each market, the ledgers from the root to that market. */
    private final Map<String, List<Long2ObjectMap<Accounts>>> pathsByNodeId = new HashMap<>();

    private long slotMillis = MarketParameters.DEFAULTS.getSlotMillis();

    private static final class Accounts {
        final Sum charged = new Sum();
        final Sum paidToDevices = new Sum();
        final Sum paidToSupply = new Sum();
        final Sum rent = new Sum();
        final Sum releaseMargin = new Sum();
        final Sum supplySpread = new Sum();
        final Sum unfundedPremium = new Sum();
        Money openingBalance = Money.ZERO;
        Money reported = Money.ZERO;

        Money toMoney() {
            return openingBalance.plus(new Money(
                    charged.getValue(),
                    paidToDevices.getValue(),
                    paidToSupply.getValue(),
                    rent.getValue(),
                    releaseMargin.getValue(),
                    supplySpread.getValue(),
                    unfundedPremium.getValue()));
        }
    }

    /** An exact sum that allocates only when a long would overflow. */
    private static final class Sum {
        private BigInteger carried = BigInteger.ZERO;
        private long partial;

        void add(long amount) {
            if (IntegerMath.sumOverflows(partial, amount)) {
                carried = getValue();
                partial = 0;
            }
            partial += amount;
        }

        BigInteger getValue() {
            return carried.add(BigInteger.valueOf(partial));
        }
    }

    public MoneyAudit(Violations violations) {
        this.violations = violations;
    }

    /** Receives an operation that a shard accepted. */
    public void apply(Operation operation) {
        if (operation instanceof Operation.Configure configure) {
            slotMillis = configure.parameters().getSlotMillis();
        } else if (operation instanceof Operation.AddMarket market) {
            List<String> pathIds = new ArrayList<>(market.ancestorIds());
            pathIds.add(market.marketId());
            addPath(pathIds);
        } else if (operation instanceof Operation.TransferFeeder transfer) {
            List<String> pathIds = new ArrayList<>(transfer.ancestorIds());
            pathIds.add(transfer.marketId());
            addPath(pathIds);
        }
    }

    /** Receives the ids from the root to a market that will post. */
    public void addPath(List<String> pathIds) {
        pathsByNodeId.put(
                pathIds.get(pathIds.size() - 1),
                pathIds.stream().map(this::getLedger).toList());
    }

    /** Receives the totals of the postings that were made before the audit starts. */
    public void addOpeningBalance(SettlementRow row) {
        Accounts accounts = getAccounts(getLedger(row.nodeId()), row.slotStartMillis());
        accounts.openingBalance = accounts.openingBalance.plus(row.money());
    }

    public void accept(Posting posting) {
        List<Long2ObjectMap<Accounts>> path = pathsByNodeId.get(posting.feederId());
        if (path == null || path.size() != posting.rentByDepth().size()) {
            violations.add(Check.MONEY, posting + " does not have one rent for each market on its path");
            return;
        }
        Accounts feederAccounts = getAccounts(path.get(path.size() - 1), posting.slotStartMillis());
        feederAccounts.paidToSupply.add(posting.supplyAmount());
        feederAccounts.supplySpread.add(posting.supplySpread());
        long totalRent = 0;
        for (int depth = 0; depth < path.size(); depth++) {
            long rent = posting.rentByDepth().get(depth);
            Accounts accounts = getAccounts(path.get(depth), posting.slotStartMillis());
            accounts.rent.add(rent);
            accounts.unfundedPremium.add(posting.unfundedPremiumByDepth().get(depth));
            totalRent += rent;
        }
        if (posting.deviceAmount() != posting.supplyAmount() + totalRent) {
            violations.add(Check.MONEY, posting + " does not balance");
        }
    }

    public void accept(DeviceEvent event) {
        Long2ObjectMap<Accounts> ledger = getLedger(event.getFeederId());
        for (int index = 0; index < event.getChangeCount(); index++) {
            Accounts accounts = getAccounts(ledger, event.getChangeStartMillis(index) / slotMillis * slotMillis);
            accounts.releaseMargin.add(event.getChangeReleaseMargin(index));
            boolean isBuy = (event.getChangePowerWatts(index) > 0) == (event.getChangeKind(index) == FillKind.FILL);
            if (isBuy) {
                accounts.charged.add(event.getChangeAmount(index));
            } else {
                accounts.paidToDevices.add(-event.getChangeAmount(index));
            }
        }
    }

    /** Receives a row of the settlement ahead of {@link #compare}, such as that of a slot that has just closed. */
    public void accept(SettlementRow row) {
        Accounts accounts = getAccounts(getLedger(row.nodeId()), row.slotStartMillis());
        accounts.reported = accounts.reported.plus(row.money());
    }

    /** Ends the audit. {@code remainingRows} and the rows accepted before must cover exactly the events received. */
    public void compare(List<SettlementRow> remainingRows) {
        remainingRows.forEach(this::accept);
        Map<Long, BigInteger> imbalanceBySlot = new HashMap<>();
        ledgersByNodeId.forEach((nodeId, ledger) -> {
            for (Long2ObjectMap.Entry<Accounts> entry : ledger.long2ObjectEntrySet()) {
                Accounts accounts = entry.getValue();
                compareAccounts(nodeId, entry.getLongKey(), accounts);
                imbalanceBySlot.merge(entry.getLongKey(), accounts.toMoney().computeImbalance(), BigInteger::add);
            }
        });
        imbalanceBySlot.forEach((slotStartMillis, imbalance) -> {
            if (imbalance.signum() != 0) {
                violations.add(
                        Check.MONEY,
                        "in slot " + Instant.ofEpochMilli(slotStartMillis) + ", charges exceed payments plus rent by "
                                + imbalance + " units");
            }
        });
    }

    private void compareAccounts(String nodeId, long slotStartMillis, Accounts accounts) {
        Money recomputed = accounts.toMoney();
        if (!recomputed.equals(accounts.reported)) {
            violations.add(
                    Check.MONEY,
                    "node '" + nodeId + "' reports " + accounts.reported + " for slot "
                            + Instant.ofEpochMilli(slotStartMillis) + "; recomputed " + recomputed);
        }
    }

    private Long2ObjectMap<Accounts> getLedger(String nodeId) {
        return ledgersByNodeId.computeIfAbsent(nodeId, id -> new Long2ObjectOpenHashMap<>());
    }

    private static Accounts getAccounts(Long2ObjectMap<Accounts> ledger, long slotStartMillis) {
        return ledger.computeIfAbsent(slotStartMillis, key -> new Accounts());
    }
}
