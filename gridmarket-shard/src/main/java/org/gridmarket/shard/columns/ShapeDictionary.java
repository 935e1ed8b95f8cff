package org.gridmarket.shard.columns;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/** Numbers a block's shapes. A shape packs a message's present fields and enums, of which few combinations occur. */
final class ShapeDictionary {
    private final LongArrayList shapes = new LongArrayList();
    private final Long2IntMap numbersByShape = new Long2IntOpenHashMap();

    long transferShape(ColumnBlock block, long shape) {
        int number = (int) block.transferUnsigned(Column.SHAPE, numbersByShape.get(shape));
        if (number > 0) {
            return shapes.getLong(number - 1);
        }
        long newShape = block.transferUnsigned(Column.NEW_SHAPE, shape);
        shapes.add(newShape);
        numbersByShape.put(newShape, shapes.size());
        return newShape;
    }
}
