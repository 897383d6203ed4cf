#include "runtime/real/poller.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>
#include <sys/timerfd.h>

#include <array>
#include <span>
#include <utility>

#include "base/check.h"

namespace reelfs {
namespace {

constexpr int kEventsPerPoll = 128;

int check_poller_call(int result, std::string_view name) {
  REELFS_CHECK(result >= 0, "{} failed: {}", name, std::generic_category().message(errno));
  return result;
}

}  // namespace

// An event stays registered after it has occurred, because most callbacks wait for it again. It is
// removed when it occurs while nothing waits for it.
struct DescriptorWatcher::State : std::enable_shared_from_this<State> {
  State(Poller& owner, int value) : poller(owner), descriptor(value) {}

  void start_wait(uint32_t event, Callback& slot, Callback callback) {
    if (!slot) slot = std::move(callback);
    register_events(registered_events | event);
  }

  void register_events(uint32_t events) {
    if (events == registered_events) return;
    // epoll reports errors and hangups of a registered descriptor even if `events` is 0.
    int operation = events == 0 ? EPOLL_CTL_DEL : EPOLL_CTL_MOD;
    if (registered_events == 0) operation = EPOLL_CTL_ADD;
    poller.control_descriptor(operation, descriptor, events, this);
    registered_events = events;
  }

  void handle_events(uint32_t events) {
    if ((events & (EPOLLERR | EPOLLHUP)) != 0) events |= registered_events;
    if ((events & EPOLLIN) != 0) post_callback(EPOLLIN, &State::on_readable);
    if ((events & EPOLLOUT) != 0) post_callback(EPOLLOUT, &State::on_writable);
  }

  void post_callback(uint32_t event, Callback State::* slot) {
    if (!(this->*slot)) {
      register_events(registered_events & ~event);
      return;
    }
    poller.loop_.post([self = shared_from_this(), slot] {
      if (Callback ready = std::exchange((*self).*slot, nullptr)) ready();
    });
  }

  Poller& poller;
  int descriptor;
  uint32_t registered_events = 0;
  Callback on_readable;
  Callback on_writable;
};

Poller::Poller(EventLoop& loop)
    : loop_(loop),
      epoll_(check_poller_call(epoll_create1(EPOLL_CLOEXEC), "epoll_create1")),
      interruption_(check_poller_call(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK), "eventfd")),
      timer_(check_poller_call(timerfd_create(CLOCK_BOOTTIME, TFD_CLOEXEC), "timerfd_create")) {
  // Each write and each expiry is an edge, so neither descriptor has to be read.
  for (FileDescriptor* source : {&interruption_, &timer_}) {
    control_descriptor(EPOLL_CTL_ADD, source->get_value(), EPOLLIN | EPOLLET, source);
  }
}

void Poller::wait_for_events(std::optional<TimePoint> deadline) {
  // Arming costs a system call, so a timer that fires too early is left as it is.
  if (deadline && (!armed_deadline_ || *deadline < *armed_deadline_)) {
    armed_deadline_ = deadline;
    const Duration time = deadline->time_since_epoch();
    const itimerspec setting{.it_value = {time / 1s, (time % 1s).count()}};
    check_poller_call(timerfd_settime(timer_.get_value(), TFD_TIMER_ABSTIME, &setting, nullptr),
                      "timerfd_settime");
  }
  dispatch_events(/*timeout_ms=*/-1);
}

void Poller::interrupt_wait() {
  check_poller_call(eventfd_write(interruption_.get_value(), 1), "eventfd_write");
}

void Poller::dispatch_events(int timeout_ms) {
  std::array<epoll_event, kEventsPerPoll> events;
  const int count = epoll_wait(epoll_.get_value(), events.data(), kEventsPerPoll, timeout_ms);
  if (count < 0 && errno == EINTR) return;
  for (const epoll_event& event : std::span(events).first(check_poller_call(count, "epoll_wait"))) {
    if (event.data.ptr == &timer_) {
      armed_deadline_.reset();
    } else if (event.data.ptr != &interruption_) {
      static_cast<DescriptorWatcher::State*>(event.data.ptr)->handle_events(event.events);
    }
  }
}

void Poller::control_descriptor(int operation, int descriptor, uint32_t events, void* owner) {
  epoll_event event{.events = events, .data = {.ptr = owner}};
  check_poller_call(epoll_ctl(epoll_.get_value(), operation, descriptor, &event), "epoll_ctl");
}

DescriptorWatcher::DescriptorWatcher(Poller& poller, int descriptor)
    : state_(std::make_shared<State>(poller, descriptor)) {}

DescriptorWatcher::~DescriptorWatcher() {
  state_->register_events(0);
  state_->on_readable = nullptr;
  state_->on_writable = nullptr;
}

void DescriptorWatcher::wait_until_readable(Callback callback) {
  state_->start_wait(EPOLLIN, state_->on_readable, std::move(callback));
}

void DescriptorWatcher::wait_until_writable(Callback callback) {
  state_->start_wait(EPOLLOUT, state_->on_writable, std::move(callback));
}

}  // namespace reelfs
