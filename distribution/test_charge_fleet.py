"""Tests the gRPC example against a mock gateway. The examples directory must be on PYTHONPATH."""

import unittest
from concurrent.futures import ThreadPoolExecutor, wait

import grpc
from charge_fleet import FleetClient, gateway_grpc, gateway_pb2


class SlowGateway(gateway_grpc.GatewayServiceServicer):
    """Issues its first cursor after half a second."""

    def __init__(self, executor):
        self.executor = executor
        self.had_early_request = None
        self.request = None

    def Trade(self, requests, context):  # noqa: N802
        next(requests)
        request = self.executor.submit(next, requests)
        self.had_early_request = bool(wait([request], timeout=0.5).done)
        yield gateway_pb2.GatewayResponse(event_cursor="1:0")
        self.request = request.result()
        context.abort(grpc.StatusCode.UNAVAILABLE, "the node stops")


class ChargeFleetTest(unittest.TestCase):
    def test_commands_follow_the_first_cursor_from_now(self):
        with ThreadPoolExecutor(2) as executor:
            gateway = SlowGateway(executor)
            server = grpc.server(executor)
            gateway_grpc.add_GatewayServiceServicer_to_server(gateway, server)
            port = server.add_insecure_port("127.0.0.1:0")
            server.start()
            self.addCleanup(server.stop, None)
            client = FleetClient("token", ["ev-1"], "now")
            client.base_millis = 1
            with grpc.insecure_channel(f"127.0.0.1:{port}") as channel, self.assertRaises(grpc.RpcError):
                list(client.stream_events(channel))

        self.assertIs(gateway.had_early_request, False)
        self.assertTrue(gateway.request.commands)


if __name__ == "__main__":
    unittest.main()
