// The agents of the workload `task`. Their sessions must be mounts.
#pragma once

#include "bench/agents.h"
#include "bench/task/task_phases.h"

namespace reelfs::bench {

// Runs one render task.
std::unique_ptr<Agent> make_task_agent(const AgentContext& context,
                                       std::shared_ptr<StudioTree> tree, PublishOptions options);
// Releases a package. It creates `tree` before the run, so that no worker has it in its cache.
std::unique_ptr<Agent> make_release_agent(const AgentContext& context,
                                          std::shared_ptr<StudioTree> tree);
// Moves a shot. It reads the output of all tasks after the run.
std::unique_ptr<Agent> make_shot_agent(const AgentContext& context,
                                       std::shared_ptr<StudioTree> tree);

}  // namespace reelfs::bench
