"""A barrier for the machines of a benchmark, at which one of them learns a value from each. It carries only figures."""

import contextlib
import json
import socket
import time


class Meeting:
    def __init__(self, leader, port, count, leads):
        self.leads = leads
        if leads:
            with socket.create_server(("", port), backlog=count) as server:
                self.others = [self.open(server.accept()[0]) for _ in range(count - 1)]
            return
        while True:
            with contextlib.suppress(ConnectionError, TimeoutError):
                self.others = [self.open(socket.create_connection((leader, port)))]
                return
            time.sleep(1)

    def open(self, connection):
        if self.leads:
            # So that it finds out about a machine that has been switched off.
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
            for option, value in ((socket.TCP_KEEPIDLE, 20), (socket.TCP_KEEPINTVL, 5), (socket.TCP_KEEPCNT, 8)):
                connection.setsockopt(socket.IPPROTO_TCP, option, value)
        return connection.makefile("rw")

    def meet(self, value=None):
        """Gives the leader the values of all machines that are left, its own first. All learn the leader's `time`."""
        if not self.leads:
            print(json.dumps(value), file=self.others[0], flush=True)
            self.time = json.loads(self.others[0].readline())
            return None
        heard = {}
        for other in self.others:
            with contextlib.suppress(OSError, ValueError):
                heard[other] = json.loads(other.readline())
        self.others, self.time = list(heard), time.time()
        for other in self.others:
            with contextlib.suppress(OSError):
                print(self.time, file=other, flush=True)
        return [value, *heard.values()]
