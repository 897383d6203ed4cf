// The application of one client machine in the failover tests. Until STOP_FILE exists, it holds an
// open file and a lock, publishes frames, and checks the locks and writes of the other clients. It
// prints the duration of each iteration's slowest call, in milliseconds. Any error ends it.
#include <err.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kIterationDelay{10};

class ClientLoad {
 public:
  ClientLoad(int index, int client_count, const char* stop_path)
      : index_(index), stop_path_(stop_path), seen_counters_(client_count) {}

  void run_until_stopped() {
    lock_descriptor_ = open_file("locks", O_RDWR);
    struct flock lock = make_lock(index_);
    check_call("lock", fcntl(lock_descriptor_, F_SETLK, &lock));
    const int descriptor = open_file(get_counter_name(index_), O_WRONLY | O_SYNC);
    for (long counter = 1; !should_stop(); ++counter) {
      check_call("write counter", pwrite(descriptor, &counter, sizeof(counter), 0));
      publish_frame(counter);
      for (int other = 0; other < std::ssize(seen_counters_); ++other) {
        if (other != index_) check_client(other);
      }
      std::printf("%ld\n", static_cast<long>(longest_call_ / std::chrono::milliseconds(1)));
      std::fflush(stdout);
      longest_call_ = {};
      std::this_thread::sleep_for(kIterationDelay);
    }
    check_call("close counter", close(descriptor));
    if (std::ranges::count_if(seen_counters_, [](long counter) { return counter <= 1; }) > 1) {
      errx(EXIT_FAILURE, "the writes of another client were never visible");
    }
  }

 private:
  static std::string get_counter_name(int index) { return "counter-" + std::to_string(index); }
  static struct flock make_lock(int index) {
    return {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = index, .l_len = 1};
  }
  [[nodiscard]] bool should_stop() const { return access(stop_path_, F_OK) == 0; }

  ssize_t check_call(const std::string& description, ssize_t result) {
    if (result < 0) err(EXIT_FAILURE, "%s", description.c_str());
    longest_call_ = std::max(longest_call_, Clock::now() - previous_call_time_);
    previous_call_time_ = Clock::now();
    return result;
  }
  int open_file(const std::string& name, int flags) {
    return static_cast<int>(check_call("open " + name, open(name.c_str(), flags, 0644)));
  }
  long read_counter(const std::string& name) {
    const int descriptor = open_file(name, O_RDONLY);
    long counter = 0;
    check_call("read " + name, read(descriptor, &counter, sizeof(counter)));
    check_call("close " + name, close(descriptor));
    return counter;
  }

  // Each name is used once, so a mutation that ran twice fails with EEXIST or ENOENT.
  void publish_frame(long counter) {
    const std::string shot = "shot-" + std::to_string(index_) + "-" + std::to_string(counter);
    const std::string temporary = shot + ".tmp";
    const std::string frame = shot + "/frame";
    check_call("mkdir " + shot, mkdir(shot.c_str(), 0755));
    const int descriptor = open_file(temporary, O_WRONLY | O_CREAT | O_EXCL);
    check_call("write " + temporary, write(descriptor, &counter, sizeof(counter)));
    check_call("close " + temporary, close(descriptor));
    check_call("rename " + temporary, rename(temporary.c_str(), frame.c_str()));
    if (read_counter(frame) != counter) errx(EXIT_FAILURE, "%s has wrong content", frame.c_str());
    check_call("unlink " + frame, unlink(frame.c_str()));
    check_call("rmdir " + shot, rmdir(shot.c_str()));
  }

  // A client holds its lock from before its first write until STOP_FILE exists.
  void check_client(int other) {
    const long counter = read_counter(get_counter_name(other));
    if (counter < seen_counters_[other]) {
      errx(EXIT_FAILURE, "the counter of client %d fell from %ld to %ld", other,
           seen_counters_[other], counter);
    }
    seen_counters_[other] = counter;
    struct flock lock = make_lock(other);
    check_call("test lock", fcntl(lock_descriptor_, F_GETLK, &lock));
    if (counter > 0 && lock.l_type != F_WRLCK && !should_stop()) {
      errx(EXIT_FAILURE, "client %d has lost its lock", other);
    }
  }

  int index_;
  const char* stop_path_;
  std::vector<long> seen_counters_;
  int lock_descriptor_ = -1;
  Clock::time_point previous_call_time_ = Clock::now();
  Clock::duration longest_call_{};
};

}  // namespace

int main(int argument_count, char** arguments) {
  if (argument_count != 5) errx(2, "usage: client_load DIRECTORY INDEX CLIENT_COUNT STOP_FILE");
  if (chdir(arguments[1]) != 0) err(EXIT_FAILURE, "chdir %s", arguments[1]);
  ClientLoad(std::stoi(arguments[2]), std::stoi(arguments[3]), arguments[4]).run_until_stopped();
}
