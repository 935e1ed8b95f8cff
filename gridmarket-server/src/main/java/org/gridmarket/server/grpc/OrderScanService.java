package org.gridmarket.server.grpc;

import io.grpc.stub.StreamObserver;
import org.gridmarket.protocol.v1.OrderScanServiceGrpc;
import org.gridmarket.protocol.v1.ScanOrdersRequest;
import org.gridmarket.protocol.v1.ScanOrdersResponse;

/** Serves {@link OrderScan}s. */
final class OrderScanService extends OrderScanServiceGrpc.OrderScanServiceImplBase {
    private final QueryRunner runner;

    OrderScanService(QueryRunner runner) {
        this.runner = runner;
    }

    @Override
    public void scanOrders(ScanOrdersRequest request, StreamObserver<ScanOrdersResponse> observer) {
        runner.runLinearizable(request.getShardId(), observer, (caller, leader) -> {
            OrderScan scan = new OrderScan(caller, request, runner.countQueries(), System::nanoTime);
            boolean isFinished = false;
            while (!isFinished) {
                isFinished = leader.getState().query(scan::readSlice);
            }
            return scan.createResponse();
        });
    }
}
