#!/usr/bin/env python3
"""Many labels of reelfs_method_requests_total are numbers such as method_200. The script has no control."""
import re
import urllib.request

from fixture import HTTP_PORT, Cluster, run_scenario


def check_method_labels(binary, work_directory, _is_control):
    cluster = Cluster(binary, work_directory)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{cluster.addresses[0]}:{HTTP_PORT}/metrics") as response:
        labels = set(re.findall(r'"(method_[0-9]+)"', response.read().decode()))
    return bool(labels), f"{len(labels)} labels are numbers"


run_scenario(check_method_labels)
