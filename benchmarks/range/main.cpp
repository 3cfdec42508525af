// Usage: range-bench CLUSTER_FILE DATASET [CHANNEL...]
// Prints the seconds that a connected reader takes for all of a dataset, and how many records
// it is given. columns.py and history.py run it.
#include <iostream>

#include "freezeframe/reader.h"

// NOLINTNEXTLINE(bugprone-exception-escape): a failed read ends the run.
int main(int count, char** arguments) {
  using namespace freezeframe;
  if (count < 3) return 2;
  const auto reader = Reader::connect(arguments[1], arguments[2]).value();
  const Instant end = reader->stable().value() - Duration(1);
  ReadOptions options;
  options.channels.assign(arguments + 3, arguments + count);
  std::size_t records = 0;
  const auto take = [&](const Records& page) {
    records += page.size();
    return Result<>();
  };
  const auto began = std::chrono::steady_clock::now();
  reader->range(beginning_of_time, end, options, take).value();
  std::cout << std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count()
            << ' ' << records;
}
