package org.gridmarket.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OutgoingRequestTest {
    private final List<String> responses = new ArrayList<>();

    @Test
    void mergesConsecutiveEntriesAndCompletesTheirCallbacksInOrder() {
        List<OutgoingRequest> merged =
                mergeAppends(createAppend(3, 10, "a", "bc"), createAppend(3, 12, "d"), createAppend(3, 13));

        assertThat(merged)
                .extracting(OutgoingRequest::message)
                .containsExactly(
                        createAppend(3, 10, "a", "bc", "d").toBuilder()
                                .setCommittedIndex(12)
                                .build(),
                        createAppend(3, 13));
        merged.get(0).callback().complete("stored", null);
        assertThat(responses).containsExactly("stored after 10", "stored after 12");
    }

    @Test
    void keepsRetransmissionsGapsAndTermsApart() {
        AppendEntriesRequest[] appends = {
            createAppend(3, 10),
            createAppend(3, 10, "a"),
            createAppend(3, 10, "a"),
            createAppend(3, 12, "c"),
            createAppend(5, 13, "d")
        };

        assertThat(mergeAppends(appends)).extracting(OutgoingRequest::message).containsExactly(appends);
    }

    private List<OutgoingRequest> mergeAppends(AppendEntriesRequest... appends) {
        return OutgoingRequest.mergeAppends(Stream.of(appends)
                .map(append -> new OutgoingRequest(
                        append,
                        Duration.ofSeconds(1),
                        (response, error) -> responses.add(response + " after " + append.getPrevLogIndex())))
                .toList());
    }

    private static AppendEntriesRequest createAppend(long term, long previousIndex, String... values) {
        AppendEntriesRequest.Builder append = AppendEntriesRequest.newBuilder()
                .setGroupId("group")
                .setServerId("a:1")
                .setPeerId("b:1")
                .setTerm(term)
                .setPrevLogTerm(term)
                .setPrevLogIndex(previousIndex)
                .setCommittedIndex(previousIndex)
                .setData(ByteString.copyFromUtf8(String.join("", values)));
        for (String value : values) {
            append.addEntries(EntryMeta.newBuilder()
                    .setTerm(term)
                    .setType(EntryType.ENTRY_TYPE_DATA)
                    .setDataLen(value.length()));
        }
        return append.build();
    }
}
