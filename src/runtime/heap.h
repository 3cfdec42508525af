// How the program's heaps grow and shrink. A library user's are the user's own business.
#pragma once

#include <cstddef>

namespace freezeframe::runtime {

// Call it once, at the start. Freed memory is kept for a while, and then given back by a thread.
void manage_heaps();

// Decides when freed memory has lain idle for long enough, from one look after another.
class IdleMemory {
 public:
  // In bytes. `resident` includes what is `in_use`.
  bool is_worth_giving_back(std::size_t resident, std::size_t in_use);

 private:
  std::ptrdiff_t unavoidable_ = 0;  // Stacks, and the gaps in pages that are partly used.
  int looks_ = 0;
  bool given_back_ = false;
};

}  // namespace freezeframe::runtime
