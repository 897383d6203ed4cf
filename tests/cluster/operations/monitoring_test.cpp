#include "cluster/support/cluster_fixture.h"

namespace reelfs::cluster_test {
namespace {

class MonitoringTest : public ClusterFixture {
 protected:
  void SetUp() override {
    ASSERT_TRUE(start_cluster(3));
    ASSERT_TRUE(mount_through_node(0, "a"));
  }

  // Runs `script` while the mount creates files in a directory whose name has markup and an escape
  // character. $url is the HTTP address of node 0.
  Outcome run_under_load(const std::string& script, std::string_view text = "") {
    return run_script("url=http://" + get_node(0).http_address + R"sh(
      directory=a/show/$'<img src=x>\e[2J'
      mkdir -p "$directory"
      touch "$directory/first"
      for ((count = 0; ; ++count)); do : >"$directory/$count"; sleep 0.02; done &
      trap 'kill $!' EXIT
      curl() { command curl -sS --fail --noproxy '*' "$@"; }
    )sh" + script,
                      text);
  }
};

TEST_F(MonitoringTest, LockHolderIsListedAndEvictionReleasesItsLock) {
  ASSERT_TRUE(mount_through_node(1, "b"));
  EXPECT_TRUE(run_script(R"sh(
    config=(--config cluster/client.toml)
    mkdir a/shot
    exec 3>a/shot/scene
    flock 3 &
    wait $!
    flock --nonblock b/shot/scene true && exit 1
    reelfs locks "${config[@]}" | grep -E ":$PWD/a +$! +exclusive +flock +/shot/scene$"
    session=$(reelfs locks "${config[@]}" --json | jq -e '.[0].session')
    reelfs sessions "${config[@]}" | grep -E "^ *$session .*:$PWD/a$"

    reelfs evict "${config[@]}" --session "$session"
    flock --timeout 60 b/shot/scene true
    # The write fails if the mount has noticed the eviction. Until the close, so does any change.
    echo stale >&3 || true
    exec 3>&-
    [[ -s b/shot/scene ]] && exit 1
    until touch a/new-session; do sleep 0.1; done
    reelfs sessions "${config[@]}" --json | jq -e "length > 0 and all(.session != $session)"
    ! reelfs evict "${config[@]}" --session "$session"
  )sh",
                         "does not exist or has ended"));
}

TEST_F(MonitoringTest, TopNamesTheHotDirectoryAndEscapesIt) {
  EXPECT_TRUE(run_under_load(R"sh(
    until reelfs top --config cluster/client.toml --rows 1 | tee top.txt | grep -q img; do :; done
    grep administrator@127.0.0.1 top.txt
    cat top.txt
  )sh",
                             R"(/show/<img src=x>\x1b[2J)"));
}

TEST_F(MonitoringTest, MetricsCountOperationsAndCoverTheAlertRules) {
  EXPECT_TRUE(run_under_load(R"sh(
    reelfs quota set --config cluster/client.toml --path "${directory#a/}" --size 1GiB
    ln -s target a/link
    ln a/link a/second-link
    curl $url/metrics >metrics
    grep -Fx 'reelfs_operation_duration_seconds_bucket{operation="link",le="+Inf"} 1' metrics
    grep -Fx 'reelfs_method_requests_total{method="link"} 1' metrics
    [[ -z $(grep -E 'method_[0-9]+"' metrics) ]]
    [[ -z $(grep -o '^reelfs_method_requests_total{[^}]*' metrics | sort | uniq -d) ]]
    # Only the leader of the controller has the metrics of quotas.
    metrics_urls=($(jq -r '.nodes[] | "http://\(.http_address)/metrics"' cluster/cluster.json))
    for name in $(grep -o 'reelfs_[a-z_]*' "$SOURCE_DIRECTORY/packaging/alerts.yml"); do
      until curl "${metrics_urls[@]}" | grep "^$name[ {]" >/dev/null; do echo "no $name"; sleep 1; done
    done
    curl "${metrics_urls[@]}" |
      grep -Fx 'reelfs_quota_byte_limit{path="/show/<img src=x>\\x1b[2J"} 1073741824'
    (curl $url/other 2>&1 || true) | grep 404
    curl --head $url/metrics | grep -i '^content-length'
    curl --header 'Host: LOCALHOST' $url/activity.json >/dev/null
    ! curl --header 'Host: example.test' $url/activity.json
  )sh",
                             "403"));
}

TEST_F(MonitoringTest, BrowserPlotsTheClusterAndShowsNamesAsText) {
  ASSERT_TRUE(kill_nodes({2}));
  EXPECT_TRUE(run_under_load(R"sh(
    reelfs quota set --config cluster/client.toml --path "${directory#a/}" --entries 50000
    until curl $url/status.json | jq -e '.health == "degraded"'; do :; done
    "$SOURCE_DIRECTORY/scripts/render-status-page" $url/ 3 --dump-dom | sed '/<script>/,$d' >page
    cat page
    grep -q 'id="health"[^>]*>degraded<' page
    grep -q 'id="redundancy" class="degraded">2 of 3 nodes, 3 metadata replicas<' page
    grep -q '<td class="down">down</td>' page
    grep -q 'Remedy: ' page
    grep -qF '<td>/show/&lt;img src=x&gt;\x1b[2J</td>' page
    grep -qE '[0-9] [KMGT]?i?B of [0-9.]+ [MGT]iB used' page
    grep -qE '<td>/show/&lt;img[^<]*</td><td>0 B</td><td>[0-9]+ of 50k</td><td><meter' page
    grep -q '<img' page && exit 1
    grep -qE '>updates [1-9]' page
    grep -qE '>p99 [1-9]' page
    grep -q '>not answering 1<' page
    [[ $(grep -cE '<path d="M[0-9.,]+h0L' page) == 5 ]]
  )sh"));
}

TEST_F(MonitoringTest, PageShowsThatItsNodeHangsOrHasDiedAndLeavesAGapInThePlots) {
  EXPECT_TRUE(run_script(
      fmt::format("url=http://{} node_pid={}", get_node(0).http_address, get_node(0).pid) +
      R"sh(
    source "$SOURCE_DIRECTORY/tests/cluster/browser.sh"
    health='document.getElementById("health").textContent'
    line_count='document.querySelector("#node-plot path").getAttribute("d").match(/M/g).length'
    open_page $url/
    wait_for_page "$health == 'healthy' && $line_count > 0"
    # The activity reports a silent node seconds before the status does.
    wait_for_page "$health == 'healthy' && (samples.at(-1).down = 1) && (showHealth(), $health == 'degraded')"
    trap 'kill -CONT $node_pid' EXIT
    kill -STOP $node_pid
    wait_for_page "$health == 'unknown' && (window.previousLineCount = $line_count) > 0"
    kill -CONT $node_pid
    trap - EXIT
    wait_for_page "$health == 'healthy' && $line_count > previousLineCount"
    kill -KILL $node_pid
    wait_for_page "$health == 'unknown' && document.body.className == 'stale'"
  )sh"));
}

TEST_F(MonitoringTest, SelectedPathKeepsItsSpacesAndOutlastsUpdates) {
  EXPECT_TRUE(run_script("url=http://" + get_node(0).http_address + R"sh(
    source "$SOURCE_DIRECTORY/tests/cluster/browser.sh"
    mkdir 'a/two  spaces'
    (cd 'a/two  spaces' && while :; do touch frame && rm frame; done) &
    writer_pid=$!
    trap 'kill $writer_pid' EXIT
    open_page $url/
    cell='[...document.querySelectorAll("#directories td")].find((td) => td.textContent.includes("two"))'
    wait_for_page "(window.cell = $cell) && (getSelection().selectAllChildren(cell), window.sampleCount = samples.length, true)"
    wait_for_page 'samples.length > sampleCount + 1'
    call_browser Runtime.evaluate '{"expression": "getSelection().toString()"}' | jq -e '.result.value == "/two  spaces"'
    wait_for_page 'getSelection().removeAllRanges(), !cell.isConnected'
  )sh"));
}

TEST_F(MonitoringTest, PageShowsTheNewPathOfAMovedDirectory) {
  EXPECT_TRUE(run_script("url=http://" + get_node(0).http_address + R"sh(
    mkdir -p a/wip/shot a/final
    (cd a/wip/shot && while :; do touch frame && rm frame; done) &
    trap 'kill $!' EXIT
    list_paths() { curl -sS --fail --noproxy '*' $url/activity.json | jq -r '.directories[].name'; }
    until list_paths | grep -x /wip/shot; do :; done
    mv a/wip/shot a/final/shot
    # Each answer takes at least a second, and a path is at most a second old.
    for _ in 1 2 3; do list_paths >/dev/null; done
    until list_paths | grep shot >paths; do :; done
    [[ $(<paths) == /final/shot ]]
  )sh"));
}

TEST_F(MonitoringTest, HealthDoesNotWaitForIdleConnectionsOrOpenPages) {
  EXPECT_TRUE(run_script("address=" + get_node(0).http_address + R"sh(
    socket=/dev/tcp/${address/://}
    # Together more than HttpServer::kMaximumConnectionCount.
    for _ in {1..600}; do exec {idle}<>$socket; done
    for _ in {1..100}; do
      exec {page}<>$socket
      printf 'GET /status.json HTTP/1.1\r\n\r\n' >&$page
    done
    curl -sS --noproxy '*' http://$address/health | grep -E 'serving|No quorum'
    grep '"health":' <&$page
    exec {malformed}<>$socket
    printf 'GET / no-version\r\n\r\n' >&$malformed
    head -1 <&$malformed
  )sh",
                         "400 Bad Request"));
}

}  // namespace
}  // namespace reelfs::cluster_test
