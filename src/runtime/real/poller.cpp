#include "runtime/real/poller.h"

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/basic_stream_descriptor.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <utility>

namespace reelfs {

namespace asio = boost::asio;

struct Poller::State {
  explicit State(EventLoop& owner) : loop(owner) {}

  EventLoop& loop;
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> work_guard{context.get_executor()};
  asio::steady_timer timer{context};
  std::optional<TimePoint> armed_deadline;
};

Poller::Poller(EventLoop& loop) : state_(std::make_unique<State>(loop)) {}
Poller::~Poller() = default;

void Poller::poll_events() { state_->context.poll(); }

void Poller::wait_for_events(std::optional<TimePoint> deadline) {
  State& state = *state_;
  // Arming costs a system call, so a timer that fires too early is left as it is.
  if (deadline && (!state.armed_deadline || *deadline < *state.armed_deadline)) {
    state.armed_deadline = deadline;
    state.timer.expires_after(*deadline - state.loop.get_time());
    state.timer.async_wait([&state](const boost::system::error_code& error) {
      if (!error) state.armed_deadline.reset();
    });
  }
  state.context.run_one();
  state.context.poll();
}

void Poller::interrupt_wait() {
  asio::post(state_->context, [] {});
}

struct DescriptorWatcher::State : std::enable_shared_from_this<State> {
  using Descriptor = asio::posix::basic_stream_descriptor<asio::io_context::executor_type>;

  State(Poller::State& poller, int value) : loop(poller.loop), descriptor(poller.context, value) {}

  void start_wait(Descriptor::wait_type type, Callback State::* slot, Callback callback) {
    if (this->*slot) return;
    this->*slot = std::move(callback);
    descriptor.async_wait(
        type, [self = shared_from_this(), slot](const boost::system::error_code&) mutable {
          // Callbacks run outside io_context::poll, which would not return while they rearm.
          EventLoop& owner = self->loop;
          owner.post([self = std::move(self), slot] {
            if (Callback ready = std::exchange((*self).*slot, nullptr)) ready();
          });
        });
  }

  EventLoop& loop;
  Descriptor descriptor;
  Callback on_readable;
  Callback on_writable;
};

DescriptorWatcher::DescriptorWatcher(Poller& poller, int descriptor)
    : state_(std::make_shared<State>(*poller.state_, descriptor)) {}

DescriptorWatcher::~DescriptorWatcher() {
  state_->descriptor.release();
  state_->on_readable = nullptr;
  state_->on_writable = nullptr;
}

void DescriptorWatcher::wait_until_readable(Callback callback) {
  state_->start_wait(State::Descriptor::wait_read, &State::on_readable, std::move(callback));
}

void DescriptorWatcher::wait_until_writable(Callback callback) {
  state_->start_wait(State::Descriptor::wait_write, &State::on_writable, std::move(callback));
}

}  // namespace reelfs
