#!/usr/bin/env python3
"""Shows limits of Linux's NFS client with two guests, against reelfs or another server as a control.

Usage: LINUX_GUEST_TOOL=... nfs_client_limits.py REELFS_BINARY EMPTY_WORK_DIRECTORY
CASE in the environment selects one key of CHECKS. SERVER is reelfs (default), ganesha or knfsd. The last two need
the Debian packages nfs-ganesha-vfs and nfs-kernel-server.
"""
import collections
import ctypes
import fcntl
import os
import signal
import stat
import time

from delaying_proxy import DelayingProxy
from harness import (BRIDGE_ADDRESS, BackgroundCall, Cluster, Host, capture_errno, read_file,
                     run_scenario, switch_user, wait_until, write_durably, write_file)
from knfsd import start_knfsd

UNCACHED_OPTIONS = "vers=4.2,lookupcache=none,noac"
# The prefix of the owner in the first LOCK of a process.
LOCK_TRIGGER = b"lock id:"


def start_ganesha(cluster):
    host, directory = Host(30), cluster.work_directory
    os.mkdir(f"{directory}/export")
    write_file(f"{directory}/ganesha.conf", f"""
        NFS_CORE_PARAM {{ Bind_Addr = {host.address}; Protocols = 4; Enable_NLM = false; Enable_RQUOTA = false; }}
        NFSV4 {{ Graceless = true; Only_Numeric_Owners = true; RecoveryRoot = "{directory}"; }}
        NFS_KRB5 {{ Active_krb5 = false; }}
        EXPORT {{ Export_Id = 1; Path = "{directory}/export"; Pseudo = /; Protocols = 4; Transports = TCP;
                  Access_Type = RW; Squash = None; SecType = sys; FSAL {{ Name = VFS; }} }}""".encode())
    cluster.start_process("ganesha", [*host.command_prefix, "ganesha.nfsd", "-F", "-f", f"{directory}/ganesha.conf",
                                      "-L", "STDERR", "-p", f"{directory}/ganesha.pid"])
    wait_until(lambda: b"NFS SERVER INITIALIZED" in read_file(f"{directory}/ganesha.log"), 60, "NFS-Ganesha has not started")
    return host.address


def check_setuid(guest, other, proxy):
    other.call_function(write_durably, "/mnt/tool", b"code")
    other.call_function(os.chown, "/mnt/tool", 1000, 1000)
    owner, modes = guest.start_process(), []
    owner.call_function(switch_user, 1000)
    for function, *arguments in ((os.truncate, 4), (os.chown, -1, -1)):
        other.call_function(os.chmod, "/mnt/tool", 0o4777)
        owner.call_function(function, "/mnt/tool", *arguments)
        modes.append(other.call_function(os.stat, "/mnt/tool").st_mode)
    return any(mode & stat.S_ISUID for mode in modes), f"modes after truncate and chown: {list(map(oct, modes))}"


def check_parent(guest, other, proxy):
    other.run_shell("mkdir -p /mnt/active/shot /mnt/archive && printf original >/mnt/active/result")
    worker = guest.start_process()
    worker.call_function(os.chdir, "/mnt/active/shot")
    other.call_function(os.rename, "/mnt/active/shot", "/mnt/archive/shot")
    worker.call_function(write_durably, "../result", b"overwritten")
    content, path = other.call_function(read_file, "/mnt/active/result"), worker.call_function(os.getcwd)
    error = capture_errno(guest.call_function, os.rename, "/mnt/archive/shot", "/mnt/shot")
    return content != b"original", f"getcwd={path}, active/result={content}, second move: {error}"


def count_results(duration_seconds, flags):
    results, deadline = collections.Counter(), time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        results[capture_errno(lambda: os.close(os.open("/mnt/scene", flags))) or "success"] += 1
    return results


def republish_file(duration_seconds):
    rename_count, deadline = 0, time.monotonic() + duration_seconds
    while time.monotonic() < deadline:
        write_file(f"/mnt/temporary-{os.getpid()}", b"")
        rename_count += capture_errno(os.rename, f"/mnt/temporary-{os.getpid()}", "/mnt/scene") is None
    return rename_count


def check_republished_name(guest, other, proxy):
    other.call_function(write_file, "/mnt/scene", b"")
    readers = [BackgroundCall(guest.call_function, count_results, 30, os.O_RDONLY) for _ in range(8)]
    for _ in range(4):  # These cache the name without opening the file at the server.
        BackgroundCall(guest.call_function, count_results, 30, os.O_PATH)
    rename_count = other.call_function(republish_file, 30)
    results = sum((reader.get_result() for reader in readers), collections.Counter())
    return set(results) != {"success"}, f"{dict(results)} during {rename_count} renames"


def check_reopening(guest, other, proxy):
    """A correct server passes both halves, which send the same OPEN."""
    guest.mount_nfs(BRIDGE_ADDRESS, "/run/cached", options="vers=4.2,nosharecache,actimeo=600")
    holder, descriptors = guest.start_process(), {}
    for name in ("reopened", "rewritten"):
        other.run_shell(f"mkdir /mnt/{name} && printf old >/mnt/{name}/file")
        descriptors[name] = holder.call_function(os.open, f"/run/cached/{name}/file", os.O_RDWR)
        other.run_shell(f"cd /mnt/{name} && printf new >next && mv next file")
    error = capture_errno(holder.call_function, write_durably, f"/proc/self/fd/{descriptors['reopened']}", b"own")
    holder.call_function(write_durably, "/run/cached/rewritten/file", b"own")
    content = other.call_function(read_file, "/mnt/rewritten/file")
    return error is not None or content != b"own", f"error of the reopening: {error}; content after a write by name: {content}"


def append_records(record_count):
    descriptor = os.open("/mnt/log", os.O_WRONLY | os.O_APPEND)
    for _ in range(record_count):
        os.write(descriptor, b"record\n")
    os.close(descriptor)


def check_appends(guest, other, proxy):
    other.call_function(write_file, "/mnt/log", b"")
    for writer in [BackgroundCall(machine.call_function, append_records, 500) for machine in (guest, other)]:
        writer.get_result()
    record_count = other.call_function(read_file, "/mnt/log").count(b"\n")
    return record_count != 1000, f"{record_count} of 1000 records"


def fork_locker(path):
    """Returns the id of a process that locks path, and a pipe to which it then writes."""
    reader, writer = os.pipe()
    if process_id := os.fork():
        return process_id, reader
    fcntl.lockf(os.open(path, os.O_RDWR), fcntl.LOCK_EX)
    os.write(writer, b"x")
    time.sleep(600)


def restart_locker(process_id, path):
    os.kill(process_id, signal.SIGKILL)
    os.waitpid(process_id, 0)
    return fork_locker(path)


def try_lock(path):
    return capture_errno(fcntl.lockf, os.open(path, os.O_RDWR), fcntl.LOCK_EX | fcntl.LOCK_NB) is None


def check_killed_lock(guest, other, proxy):
    parent, conflict_count = guest.start_process(), 0
    for index in range(5):
        path = f"/mnt/lock-{index}"
        other.call_function(write_file, path, b"")
        proxy.trigger, proxy.send_delayed_reply = LOCK_TRIGGER, None
        process_id, _ = parent.call_function(fork_locker, path)
        send_reply = wait_until(lambda: proxy.send_delayed_reply, 60, "no reply to LOCK")
        _, pipe = parent.call_function(restart_locker, process_id, path)
        time.sleep(1)
        send_reply()
        parent.call_function(os.read, pipe, 1)
        time.sleep(1)
        conflict_count += other.call_function(try_lock, path)
    return conflict_count > 0, f"two machines held the lock in {conflict_count} of 5 rounds"


def append_under_lock(path, data):
    with open(path, "ab", buffering=0) as file:
        fcntl.lockf(file, fcntl.LOCK_EX)
        file.write(data)


def rewrite_header(descriptor):
    fcntl.lockf(descriptor, fcntl.LOCK_EX)
    for header in (b"dirty", b"clean"):
        os.pwrite(descriptor, header, 0)
        os.fsync(descriptor)
    os.close(descriptor)


def check_zeroed_page(guest, other, proxy):
    other.call_function(write_durably, "/mnt/records", b"clean")
    holder = guest.start_process()
    descriptor = holder.call_function(os.open, "/mnt/records", os.O_RDWR)
    other.call_function(append_under_lock, "/mnt/records", b"R" * 6000)
    holder.call_function(rewrite_header, descriptor)
    zero_count = other.call_function(read_file, "/mnt/records").count(0)
    return zero_count > 0, f"{zero_count} appended bytes became zeros"


def read_after_header_update(descriptor, locked_length):
    fcntl.lockf(descriptor, fcntl.LOCK_EX, locked_length)
    os.pwrite(descriptor, b"dirty", 0)
    os.fsync(descriptor)
    return os.pread(descriptor, 4096, 0)


def check_zeroed_range(guest, other, proxy, locked_length=4096):
    other.call_function(write_durably, "/mnt/records", b"clean")
    holder = guest.start_process()
    descriptor = holder.call_function(os.open, "/mnt/records", os.O_RDWR)
    other.call_function(append_under_lock, "/mnt/records", b"R" * 6000)
    zero_count = holder.call_function(read_after_header_update, descriptor, locked_length).count(0)
    return zero_count > 0, f"{zero_count} appended bytes read as zeros with locked_length={locked_length}"


def check_zeros_beyond_range(guest, other, proxy):
    return check_zeroed_range(guest, other, proxy, locked_length=len(b"clean"))


def watch_directory(path):
    """Returns a non-blocking inotify descriptor for IN_ALL_EVENTS."""
    library = ctypes.CDLL(None)
    descriptor = library.inotify_init1(os.O_NONBLOCK)
    assert library.inotify_add_watch(descriptor, path.encode(), 0xFFF) >= 0
    return descriptor


def check_inotify(guest, other, proxy):
    other.call_function(os.mkdir, "/mnt/watched")
    watcher = guest.start_process()
    descriptor = watcher.call_function(watch_directory, "/mnt/watched")
    for machine, name in ((other, b"remote"), (guest, b"local")):
        machine.call_function(write_durably, b"/mnt/watched/" + name, b"frame")
    time.sleep(2)
    events = watcher.call_function(os.read, descriptor, 4096)
    return b"remote" not in events, f"has_local_event={b'local' in events} has_remote_event={b'remote' in events}"


def check_capability(guest, other, proxy):
    command = "setpriv --reuid 1000 --regid 1000 --clear-groups --inh-caps +dac_override --ambient-caps +dac_override cat"
    local, remote = (guest.run_shell(f"umask 077 && printf content >{path} && {command} {path}")
                     for path in ("/run/private", "/mnt/private"))
    return remote != local, f"with CAP_DAC_OVERRIDE, tmpfs gives {local} and NFS gives {remote}"


def execute_statement(statement):
    import sqlite3
    if "connection" not in globals():
        globals()["connection"] = sqlite3.connect("/mnt/database", isolation_level=None)
    try:
        return globals()["connection"].execute(statement).fetchall()
    except sqlite3.Error as error:
        return str(error)


def check_write_ahead_log(guest, other, proxy):
    writers = [machine.start_process() for machine in (guest, other)]
    for statement in ("PRAGMA journal_mode=WAL", "CREATE TABLE records (value)"):
        writers[0].call_function(execute_statement, statement)
    results = [writers[index % 2].call_function(execute_statement, f"INSERT INTO records VALUES ({index})") for index in range(20)]
    counts = [writer.call_function(execute_statement, "SELECT count(*) FROM records") for writer in writers]
    return counts != [[(20,)]] * 2, f"{results.count([])} of 20 inserts succeeded, and the machines count {counts}"


def check_path_descriptor(guest, other, proxy):
    """Linux renames the file instead of removing it, unless an OPEN has returned OPEN4_RESULT_PRESERVE_UNLINKED."""
    other.call_function(write_durably, "/mnt/pinned", b"content")
    holder = guest.start_process()
    descriptor = holder.call_function(os.open, "/mnt/pinned", os.O_PATH)
    holder.call_function(read_file, "/mnt/pinned")
    holder.call_function(os.unlink, "/mnt/pinned")
    content = capture_errno(holder.call_function, read_file, f"/proc/self/fd/{descriptor}")
    return content != b"content", f"content of the removed file: {content}"


def check_executable_fifo(guest, other, proxy):
    other.run_shell("mkfifo -m 750 /mnt/fifo")
    is_executable = guest.call_function(os.access, "/mnt/fifo", os.X_OK)
    return not is_executable, f"is_executable={is_executable}"


SERVERS = {"reelfs": lambda cluster: cluster.addresses[0], "ganesha": start_ganesha,
           "knfsd": lambda cluster: start_knfsd(cluster).address}
CHECKS = {"setuid": check_setuid, "parent": check_parent, "reopening": check_reopening, "appends": check_appends,
          "killed_lock": check_killed_lock, "republished_name": check_republished_name, "zeroed_page": check_zeroed_page,
          "zeroed_range": check_zeroed_range, "inotify": check_inotify, "capability": check_capability,
          "write_ahead_log": check_write_ahead_log, "zeros_beyond_range": check_zeros_beyond_range,
          "path_descriptor": check_path_descriptor, "executable_fifo": check_executable_fifo}


def check_limits(binary, work_directory, is_control):
    cluster = Cluster(binary, work_directory)
    guest, other = cluster.start_guest(), cluster.start_guest()
    address = SERVERS[os.environ.get("SERVER", "reelfs")](cluster)
    proxy = DelayingProxy(address)
    guest.mount_nfs(BRIDGE_ADDRESS, options=UNCACHED_OPTIONS)
    other.mount_nfs(address, options=UNCACHED_OPTIONS)
    failures = []
    for name in [os.environ["CASE"]] if "CASE" in os.environ else CHECKS:
        has_bug, summary = CHECKS[name](guest, other, proxy)
        print(f"{name}: {summary}")
        failures += [name] * has_bug
    return bool(failures), f"failures={failures}"


run_scenario(check_limits)
