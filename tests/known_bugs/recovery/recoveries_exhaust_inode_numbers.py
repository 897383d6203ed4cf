#!/usr/bin/env python3
"""The operator follows "Lost majority" up to 64 times in one cluster, and creates a file after each recovery.

Expected: every creation succeeds. The control has three recoveries.
"""
import subprocess
import time

from cluster import EXIT_BUG, EXIT_INVALID, EXIT_PASS, run_command, run_scenario


def test_repeated_recoveries(cluster, is_control):
    mount = cluster.start_mount("mount", first_node=2)
    for recovery_count in range(1, 4 if is_control else 65):
        for node in (0, 1):
            cluster.kill_node(node)
        time.sleep(1.5)
        result = cluster.run_admin_command("recover", "--lost-node=0", "--lost-node=1", "--accept-data-loss")
        for node in (0, 1):
            run_command("find", f"{cluster.directory}/storage/data-{node}", "-mindepth", "1", "-delete")
            cluster.start_node(node)
        if result.returncode or not cluster.wait_until_healthy(60):
            return EXIT_INVALID, f"recovery {recovery_count} failed: {result.stdout} {cluster.run_admin_command('status').stdout}"
        result = subprocess.run(["touch", f"{mount}/file-{recovery_count}"], text=True, capture_output=True)
        print(f"recovery_count={recovery_count} exit_code={result.returncode}")
        if result.returncode:
            return EXIT_BUG, f"after {recovery_count} recoveries: {result.stderr.strip()}"
    return EXIT_PASS, "every creation succeeded"


run_scenario(test_repeated_recoveries)
