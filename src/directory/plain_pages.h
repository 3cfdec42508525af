// Pages of plain entries, for clients of release 0.8.0 and those that have recalled a copy of its.
// A packed entry needs earlier ones, which may lie far back in the log.
#pragma once

#include "directory/entry_log.h"

namespace freezeframe::directory {

class PlainPages {
 public:
  using Done = std::function<void(const EntryLog::Page&)>;

  PlainPages(EntryLog& log, std::size_t page_bytes) : log_(log), page_bytes_(page_bytes) {}

  // It may drop the request, which the client then repeats.
  void ask(std::uint64_t after, Done done);

  // Reads one page. Returns whether to call it again at once.
  bool on_turn();

 private:
  struct Job {
    std::uint64_t after = 0;
    std::vector<Done> askers;
    std::optional<std::uint64_t> last_skipped;
    std::optional<Unpacking> unpacking;
    std::uint64_t searched_to = 0;  // It has been given each entry past this many.
  };

  void on_page(std::uint64_t after, std::optional<EntryLog::Page> page);

  EntryLog& log_;
  const std::size_t page_bytes_;
  std::deque<Job> jobs_;
  bool is_reading_ = false;
  // After an edit, every gateway asks for the same page.
  std::optional<std::pair<std::uint64_t, std::uint64_t>>
      last_key_;  // Its `after`, and the restarts.
  EntryLog::Page last_;
};

}  // namespace freezeframe::directory
