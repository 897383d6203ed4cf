#!/usr/bin/env python3
"""An NFS lock holder gets an old file size if the reply to another process's earlier stat arrives after the lock.

A proxy delays that reply, as a second connection can. --control delivers it before the lock.
Usage: LINUX_GUEST_TOOL=... nfs_lock_holder_uses_old_size.py REELFS_BINARY EMPTY_WORK_DIRECTORY [--control]
"""
import fcntl
import os
import socket

from harness import BRIDGE_ADDRESS, NFS_PORT, BackgroundCall, Cluster, run_scenario, wait_until, write_durably


class DelayingProxy:
    """Keeps the reply to the next call that contains trigger."""

    def __init__(self, server_address):
        self.trigger = self.transaction_id = self.send_delayed_reply = None
        BackgroundCall(self.accept_connections, socket.create_server((BRIDGE_ADDRESS, NFS_PORT)), server_address)

    def accept_connections(self, listener, server_address):
        while True:
            client, server = listener.accept()[0], socket.create_connection((server_address, NFS_PORT))
            BackgroundCall(self.forward_records, client, server)
            BackgroundCall(self.forward_records, server, client)

    def forward_records(self, source, destination):
        stream = source.makefile("rb")
        while header := stream.read(4):
            record = stream.read(int.from_bytes(header, "big") & 0x7FFFFFFF)
            if record[:4] == self.transaction_id:
                self.send_delayed_reply = lambda data=header + record: destination.sendall(data)
                continue
            if self.trigger and self.trigger in record:
                self.trigger, self.transaction_id = None, record[:4]
            destination.sendall(header + record)


def check_size_under_lock(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, path = cluster.start_guest(), cluster.mount_natively(0) + "/ledger"
    proxy = DelayingProxy(cluster.addresses[0])
    write_durably(path, b"AAAA")
    guest.mount_nfs(BRIDGE_ADDRESS)
    holder = guest.start_process()
    descriptor = holder.call_function(os.open, "/mnt/ledger", os.O_RDWR)
    proxy.trigger = b"ledger"
    stat_call = BackgroundCall(guest.call_function, os.stat, "/mnt/ledger")
    wait_until(lambda: proxy.send_delayed_reply, 120, "the stat has sent no LOOKUP")
    write_durably(path, b"AAAABBBB")
    if not is_control:
        holder.call_function(fcntl.lockf, descriptor, fcntl.LOCK_EX)
    proxy.send_delayed_reply()
    stat_call.get_result()
    if is_control:
        holder.call_function(fcntl.lockf, descriptor, fcntl.LOCK_EX)
    size = holder.call_function(os.lseek, descriptor, 0, os.SEEK_END)
    return size != 8, f"the lock holder found the end of 8 bytes at offset {size}"


run_scenario(check_size_under_lock)
