// Usage: range-bench CLUSTER_FILE DATASET
// Prints the seconds that a connected reader takes for all of a dataset. columns.py runs it.
#include <iostream>

#include "freezeframe/reader.h"

// NOLINTNEXTLINE(bugprone-exception-escape): a failed read ends the run.
int main(int count, char** arguments) {
  using namespace freezeframe;
  if (count != 3) return 2;
  const auto reader = Reader::connect(arguments[1], arguments[2]).value();
  const Instant end = reader->stable().value() - Duration(1);
  const auto began = std::chrono::steady_clock::now();
  reader->range(beginning_of_time, end, {}, [](const Records&) { return Result<>(); }).value();
  std::cout << std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count();
}
