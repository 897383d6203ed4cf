// The search of Wing and Gong, with Lowe's memoization of configurations.
//
// A Model has a State, which is copyable and hashable with absl::Hash, and these methods:
//   // True if `operation`, given its outcome, changes no state in which it is legal.
//   bool is_read_only(const Operation& operation) const;
//   // For a read-only operation: whether it can have its outcome in `state`.
//   bool is_legal_read(const State& state, const Operation& operation) const;
//   // For other operations: the states after it. If the outcome is unknown, those after it
//   succeeds. std::vector<State> apply_mutation(const State& state, const Operation& operation)
//   const; std::string describe_state(const State& state) const;
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "checker/history.h"

namespace reelfs::checker {

// Ordered by start time.
using OperationList = std::vector<const Operation*>;

template <typename Model>
class LinearizabilitySearch {
  using State = typename Model::State;

 public:
  LinearizabilitySearch(const Model& model, OperationList operations)
      : model_(model), operations_(std::move(operations)) {
    std::erase_if(operations_, [&](const Operation* operation) {
      return !operation->is_outcome_known() && model_.is_read_only(*operation);
    });
  }

  // Returns nothing if the operations are linearizable, and otherwise explains why they are not.
  std::optional<std::string> find_violation(State initial_state) {
    std::vector<Configuration> stack{{std::move(initial_state)}};
    while (!stack.empty()) {
      Configuration configuration = std::move(stack.back());
      stack.pop_back();
      linearize_reads(configuration);
      if (get_earliest_deadline(configuration) == Duration::max()) return std::nullopt;
      if (!visited_hashes_.insert(compute_hash(configuration)).second) continue;
      if (visited_hashes_.size() > kMaximumConfigurationCount) {
        return "the search exceeded its limit. " + describe_deepest_configuration();
      }
      push_successors(configuration, stack);
      if (get_earliest_deadline(configuration) >= deepest_deadline_) {
        deepest_deadline_ = get_earliest_deadline(configuration);
        deepest_ = std::move(configuration);
      }
    }
    return describe_deepest_configuration();
  }

 private:
  static constexpr size_t kMaximumConfigurationCount = 20'000'000;

  // The operations before `next_index` are linearized, except for the candidates.
  struct Configuration {
    State state;
    size_t next_index = 0;
    std::vector<size_t> candidate_indexes;
  };

  static size_t compute_hash(const Configuration& configuration) {
    return absl::HashOf(configuration.state, configuration.next_index,
                        configuration.candidate_indexes);
  }

  [[nodiscard]] Duration get_earliest_deadline(const Configuration& configuration) const {
    Duration deadline = Duration::max();
    for (const size_t index : configuration.candidate_indexes) {
      deadline = std::min(deadline, operations_[index]->get_effect_deadline());
    }
    return deadline;
  }

  // Adds every operation that may come next to the candidates. A legal read is linearized without
  // a branch in the search, because that cannot make any other operation illegal.
  void linearize_reads(Configuration& configuration) const {
    const auto is_legal_read = [&](size_t index) {
      return model_.is_read_only(*operations_[index]) &&
             model_.is_legal_read(configuration.state, *operations_[index]);
    };
    std::erase_if(configuration.candidate_indexes, is_legal_read);
    for (size_t& index = configuration.next_index; index < operations_.size(); ++index) {
      if (operations_[index]->time.start > get_earliest_deadline(configuration)) break;
      if (!is_legal_read(index)) configuration.candidate_indexes.push_back(index);
    }
  }

  // The operation that returned first is tried first, which is usually right.
  void push_successors(const Configuration& configuration,
                       std::vector<Configuration>& stack) const {
    std::vector<size_t> indexes = configuration.candidate_indexes;
    std::ranges::sort(indexes, std::greater<>(),
                      [&](size_t index) { return operations_[index]->get_effect_deadline(); });
    for (const size_t index : indexes) {
      if (model_.is_read_only(*operations_[index])) continue;
      for (State& state : model_.apply_mutation(configuration.state, *operations_[index])) {
        stack.push_back(
            {std::move(state), configuration.next_index, configuration.candidate_indexes});
        std::erase(stack.back().candidate_indexes, index);
      }
    }
  }

  [[nodiscard]] std::string describe_deepest_configuration() const {
    std::string text = "The longest legal order ends in the state\n    " +
                       model_.describe_state(deepest_.state) + "\n  and cannot continue with:";
    for (const size_t index : deepest_.candidate_indexes) {
      text += "\n    " + describe_operation(*operations_[index]);
    }
    return text;
  }

  const Model& model_;
  OperationList operations_;
  // A collision of these 64-bit hashes can only cause a false report, never hide a violation.
  absl::flat_hash_set<size_t> visited_hashes_;
  Configuration deepest_;
  Duration deepest_deadline_{};
};

}  // namespace reelfs::checker
