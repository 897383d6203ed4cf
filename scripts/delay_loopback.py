#!/usr/bin/env python3
"""Runs a command in a new network namespace whose loopback traffic has a fixed round-trip time.

Needs root and /dev/net/tun, but no netem. One thread relays every packet, so it suits latencies,
and not rates.
"""
import argparse
import collections
import ctypes
import fcntl
import os
import select
import struct
import subprocess
import sys
import time

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_WITHOUT_PACKET_INFORMATION = 0x1001
MAXIMUM_PACKET_SIZE = 65535
# Locally generated packets go to the device. Those that it returns are delivered.
ROUTING_COMMANDS = f"""link set lo up
link set delay up mtu {MAXIMUM_PACKET_SIZE} txqueuelen 10000
route add 127.0.0.0/8 dev delay src 127.0.0.1 table 100
rule add preference 20 lookup local
rule add preference 10 iif lo lookup 100
rule delete preference 0
"""


def create_device() -> int:
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        sys.exit(f"cannot create a network namespace: {os.strerror(ctypes.get_errno())}")
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF,
                struct.pack("16sH22x", b"delay", IFF_TUN_WITHOUT_PACKET_INFORMATION))
    for name, value in (("route_localnet", "1"), ("accept_local", "1"), ("rp_filter", "0")):
        for interface in ("all", "delay"):
            with open(f"/proc/sys/net/ipv4/conf/{interface}/{name}", "w") as setting:
                setting.write(value)
    subprocess.run(["ip", "-batch", "-"], input=ROUTING_COMMANDS, text=True, check=True)
    return device


def relay_packets(device: int, delay_seconds: float, process_descriptor: int) -> None:
    packets: collections.deque[tuple[float, bytes]] = collections.deque()
    while True:
        timeout = max(packets[0][0] - time.monotonic(), 0) if packets else None
        readable = select.select([device, process_descriptor], [], [], timeout)[0]
        if process_descriptor in readable:
            return
        if readable:
            packets.append((time.monotonic() + delay_seconds, os.read(device, MAXIMUM_PACKET_SIZE)))
        while packets and packets[0][0] <= time.monotonic():
            os.write(device, packets.popleft()[1])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("round_trip_ms", type=float)
    parser.add_argument("program")
    parser.add_argument("arguments", nargs=argparse.REMAINDER)
    options = parser.parse_args()
    device = create_device()
    process = subprocess.Popen([options.program, *options.arguments])
    relay_packets(device, options.round_trip_ms / 2000, os.pidfd_open(process.pid))
    return process.wait()


if __name__ == "__main__":
    sys.exit(main())
