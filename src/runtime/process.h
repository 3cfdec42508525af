// Starting and ending other processes.
#pragma once

#include <filesystem>
#include <vector>

#include "freezeframe/error.h"
#include "freezeframe/time.h"

namespace freezeframe {

enum class Lifetime {
  detached,     // In a session of its own, so that it outlives this process and its terminal.
  with_parent,  // Killed when the *thread* that started it ends, however that happens.
};

// Runs this same program with `arguments`, appending its output to `log`. Returns its process id.
Result<int> spawn_self(const std::vector<std::string>& arguments, const std::filesystem::path& log,
                       Lifetime lifetime);

// Processes that this thread starts from now on have their code at one address, if the system
// permits that. Those that share a core then share its branch predictions, and take an eighth less
// CPU. They lose a defence against attack, so this is for benchmarks only.
void start_children_at_one_address();

// Whether a child has ended. If so, it is reaped, and its id must not be used again.
bool child_has_ended(int process);

// A process that has just been sent a fatal signal still holds its locks and ports for a moment.
void wait_if_ending(int process, Duration patience);

// Asks them all to end, paused or not; kills those that remain after `patience`; and waits.
void end_processes(const std::vector<int>& processes, Duration patience);

}  // namespace freezeframe
