package org.gridmarket.core.book;

import java.util.ArrayList;
import java.util.List;
import org.gridmarket.core.allowance.ReliefLot;
import org.gridmarket.core.state.Codec;
import org.gridmarket.core.time.Horizon;

/**
 * A feeder's sales of relief that no round has reported as bought. The rent account has paid their premiums, so it gets them back if the
 * seller is removed.
 */
final class UnconfirmedSales {
    /**
     * @param premium the amount per Wh that the rent account at {@code depth} has paid
     * @param isRemoved whether the device has been removed since, even if it is enrolled again before its release
     */
    private record Sale(
            int device, String orderId, long rowId, int depth, long premium, long energyWh, boolean isRemoved) {
        Sale withRemovedWh(long newEnergyWh) {
            return new Sale(device, orderId, rowId, depth, premium, newEnergyWh, true);
        }
    }

    private final Book book;
    private List<Sale> sales = new ArrayList<>();

    /** The sales from this index on belong to the open round. */
    private int openRoundIndex;

    private boolean hasRemovedSeller;

    UnconfirmedSales(Book book) {
        this.book = book;
    }

    void addSale(int order, int congestedRow, long energyWh, ReliefLot lot, int depth) {
        sales.add(new Sale(
                book.orders.getDevice(order),
                book.orders.getId(order),
                lot.rowId(),
                depth,
                lot.computePremium(congestedRow),
                energyWh,
                false));
    }

    void markRemoved(int device) {
        sales.replaceAll(sale -> sale.device == device ? sale.withRemovedWh(sale.energyWh) : sale);
        updateRemovedSeller();
    }

    /** May stay true until the slot closes. It spares other releases the search. */
    boolean hasRemovedSeller() {
        return hasRemovedSeller;
    }

    private void updateRemovedSeller() {
        hasRemovedSeller = sales.stream().anyMatch(Sale::isRemoved);
    }

    void closeRound(List<ReliefLot> boughtLots) {
        sales.subList(openRoundIndex, sales.size()).removeIf(sale -> ReliefLot.findWatts(boughtLots, sale.rowId) > 0);
        openRoundIndex = sales.size();
    }

    /** Posts the premium on {@code releasedWh} of {@code order} in {@code slot}, up to {@code maxAmount}, and returns the amount. */
    long repayPremium(int order, int slot, long releasedWh, long maxAmount) {
        long rowId = book.horizon.toRowId(
                Horizon.toRow(slot, book.orders.getDirection(order).getOpposite()));
        long remainingWh = releasedWh;
        long repaidAmount = 0;
        for (int index = 0; index < sales.size(); index++) {
            Sale sale = sales.get(index);
            if (sale.isRemoved
                    && sale.rowId == rowId
                    && sale.device == book.orders.getDevice(order)
                    && sale.orderId.equals(book.orders.getId(order))) {
                long energyWh = Math.min(remainingWh, sale.energyWh);
                long amount = Math.min(energyWh * sale.premium, maxAmount - repaidAmount);
                book.ledger.postPremium(slot, sale.depth, amount);
                sales.set(index, sale.withRemovedWh(sale.energyWh - energyWh));
                remainingWh -= energyWh;
                repaidAmount += amount;
            }
        }
        return repaidAmount;
    }

    /** Drops the sales of the rows before {@code firstRowId}. */
    void closeSlot(long firstRowId) {
        openRoundIndex -= (int) sales.stream()
                .limit(openRoundIndex)
                .filter(sale -> sale.rowId < firstRowId)
                .count();
        sales.removeIf(sale -> sale.rowId < firstRowId);
        updateRemovedSeller();
    }

    void readOrWriteFields(Codec codec) {
        sales = new ArrayList<>(codec.readOrWriteList(
                sales,
                new Sale(0, "", 0, 0, 0, 0, false),
                sale -> new Sale(
                        codec.readOrWriteField(sale.device),
                        codec.readOrWriteField(sale.orderId),
                        codec.readOrWriteField(sale.rowId),
                        codec.readOrWriteField(sale.depth),
                        codec.readOrWriteField(sale.premium),
                        codec.readOrWriteField(sale.energyWh),
                        codec.readOrWriteField(sale.isRemoved))));
        openRoundIndex = codec.readOrWriteField(openRoundIndex);
        updateRemovedSeller();
    }
}
