package org.gridmarket.shard.columns;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import org.gridmarket.protocol.v1.log.LogEntry;
import org.gridmarket.protocol.v1.log.MessageBatch;
import org.gridmarket.protocol.v1.log.RoutedMessage;
import org.gridmarket.protocol.v1.log.ScopedCommandBatch;
import org.gridmarket.replication.storage.ArchiveCodec;
import org.jspecify.annotations.Nullable;

/** Compresses log entries. Commands go into columns, and each link's messages, which nearly repeat, go side by side. */
public final class LogEntryCodec implements ArchiveCodec {
    private record Link(int number, List<RoutedMessage> messages) {}

    @Override
    public byte[] encodePayloads(List<ByteString> payloads) {
        ColumnBlock block = ColumnBlock.createWriter();
        CommandColumns commands = new CommandColumns(block);
        Map<List<String>, Link> linksByMarketIds = new LinkedHashMap<>();
        block.transferUnsigned(Column.COUNT, payloads.size());
        for (ByteString payload : payloads) {
            LogEntry.Builder entry = parseExactly(payload);
            block.transferUnsigned(Column.COUNT, entry == null ? 0 : 1);
            if (entry != null) {
                entry.getMessageBatchesBuilderList().forEach(batch -> extractMessages(batch, linksByMarketIds, block));
                for (ScopedCommandBatch.Builder batch : entry.getCommandBatchesBuilderList()) {
                    commands.writeBatch(batch.getCommands().toByteArray());
                    batch.clearCommands();
                }
            }
            block.transferBytes(
                    Column.OPAQUE_BYTES,
                    entry == null ? payload.toByteArray() : entry.build().toByteArray());
        }
        for (Link link : linksByMarketIds.values()) {
            block.transferUnsigned(Column.MESSAGES, link.messages().size());
            link.messages().forEach(message -> block.transferBytes(Column.MESSAGES, message.toByteArray()));
        }
        return block.compress();
    }

    @Override
    public List<ByteString> decodePayloads(byte[] bytes) throws IOException {
        ColumnBlock block = ColumnBlock.createReader(bytes);
        CommandColumns commands = new CommandColumns(block);
        List<Queue<RoutedMessage>> links = new ArrayList<>();
        List<ByteString> payloads = new ArrayList<>();
        for (long count = block.transferUnsigned(Column.COUNT, 0); count > 0; count--) {
            ByteString payload = ByteString.copyFrom(block.transferBytes(Column.OPAQUE_BYTES, MessageRow.NO_BYTES));
            if (block.transferUnsigned(Column.COUNT, 0) == 1) {
                LogEntry.Builder entry = LogEntry.newBuilder().mergeFrom(payload);
                for (MessageBatch.Builder batch : entry.getMessageBatchesBuilderList()) {
                    restoreMessages(batch, links, block);
                }
                entry.getCommandBatchesBuilderList().forEach(batch -> batch.setCommands(commands.readBatch()));
                payload = entry.build().toByteString();
            }
            payloads.add(payload);
        }
        return payloads;
    }

    /** Returns null unless {@code payload} is an entry that serializes to the same bytes. */
    private static LogEntry.@Nullable Builder parseExactly(ByteString payload) {
        try {
            LogEntry entry = LogEntry.parseFrom(payload);
            return entry.toByteString().asReadOnlyByteBuffer().equals(payload.asReadOnlyByteBuffer())
                    ? entry.toBuilder()
                    : null;
        } catch (InvalidProtocolBufferException exception) {
            return null;
        }
    }

    private static void extractMessages(
            MessageBatch.Builder batch, Map<List<String>, Link> linksByMarketIds, ColumnBlock block) {
        block.transferUnsigned(Column.COUNT, batch.getMessagesCount());
        long number = 0;
        for (RoutedMessage message : batch.getMessagesList()) {
            Link link = linksByMarketIds.computeIfAbsent(
                    List.of(message.getSenderId(), message.getRecipientId()),
                    ids -> new Link(linksByMarketIds.size(), new ArrayList<>()));
            link.messages().add(message);
            number = block.transferDifference(Column.LINK, link.number(), number);
        }
        batch.clearMessages();
    }

    private static void restoreMessages(MessageBatch.Builder batch, List<Queue<RoutedMessage>> links, ColumnBlock block)
            throws IOException {
        int number = 0;
        for (long count = block.transferUnsigned(Column.COUNT, 0); count > 0; count--) {
            number = (int) block.transferDifference(Column.LINK, 0, number);
            if (number == links.size()) {
                links.add(readLink(block));
            }
            batch.addMessages(links.get(number).remove());
        }
    }

    private static Queue<RoutedMessage> readLink(ColumnBlock block) throws IOException {
        Queue<RoutedMessage> messages = new ArrayDeque<>();
        for (long count = block.transferUnsigned(Column.MESSAGES, 0); count > 0; count--) {
            messages.add(RoutedMessage.parseFrom(block.transferBytes(Column.MESSAGES, MessageRow.NO_BYTES)));
        }
        return messages;
    }
}
