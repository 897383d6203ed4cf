#include "runtime/semaphore.h"

#include <algorithm>
#include <boost/intrusive/list.hpp>

namespace reelfs {

struct Semaphore::State {
  // Lives in the frame of the waiting task.
  struct Request : boost::intrusive::list_base_hook<> {
    Request(std::shared_ptr<State> owner, size_t count)
        : state(std::move(owner)), unit_count(count) {
      state->requests.push_back(*this);
    }
    Request(const Request&) = delete;
    Request& operator=(const Request&) = delete;
    ~Request() {
      if (!is_linked()) return;
      state->requests.erase(state->requests.iterator_to(*this));
      state->grant_requests();
    }

    std::shared_ptr<State> state;
    size_t unit_count;
    Permit permit;
    WaitList granted;
  };

  void grant_requests() {
    while (!requests.empty() && requests.front().unit_count <= available_count) {
      Request& request = requests.front();
      requests.pop_front();
      available_count -= request.unit_count;
      request.permit = Permit(request.state, request.unit_count);
      request.granted.notify_one();
    }
  }

  size_t capacity = 0;
  size_t available_count = 0;
  boost::intrusive::list<Request> requests;
};

Semaphore::Permit& Semaphore::Permit::operator=(Permit&& other) noexcept {
  release_units();
  state_ = std::move(other.state_);
  unit_count_ = other.unit_count_;
  return *this;
}

void Semaphore::Permit::release_units() {
  if (const std::shared_ptr<State> state = std::exchange(state_, nullptr)) {
    state->available_count += unit_count_;
    state->grant_requests();
  }
}

Semaphore::Semaphore(size_t capacity) : state_(std::make_shared<State>(capacity, capacity)) {}

size_t Semaphore::get_available_count() const { return state_->available_count; }

Task<Semaphore::Permit> Semaphore::wait_for_units(std::shared_ptr<State> state, size_t unit_count) {
  unit_count = std::min(unit_count, state->capacity);
  if (state->requests.empty() && unit_count <= state->available_count) {
    state->available_count -= unit_count;
    co_return Permit(std::move(state), unit_count);
  }
  State::Request request(std::move(state), unit_count);
  co_await request.granted.wait();
  co_return std::move(request.permit);
}

}  // namespace reelfs
