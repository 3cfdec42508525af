// Reads everything back from the disk, slowly, so that damage is mended before a second replica
// suffers it too. It makes passes over all the files, and between those it checks new ones: all of
// a quiet group's, and a sample of a busy one's.
#pragma once

#include <set>

#include "history/repair/scrub_order.h"
#include "history/replica_store.h"

namespace freezeframe::storage {

class Scrubber {
 public:
  // Damage to the log, the vote or the base goes to `on_failed`, since a start deals with those.
  Scrubber(ReplicaStore& store, std::function<void(const FileRef&)> on_damaged)
      : store_(store), on_damaged_(std::move(on_damaged)) {}

  Uptime on_turn(Now now);

 private:
  enum class State {
    started,   // The log has only just been read, and a restart has more pressing work.
    unplaced,  // The place that the last run saved has yet to be read.
    idle,      // No job is running.
    busy,
    paused,  // A job has just ended. The next turn starts the pause that it has earned.
  };

  // The positions of a damaged file and of all beneath it. A merge may put other files there.
  struct Revisit {
    FileKind kind{};
    FilePosition next;  // As a pass's.
    FilePosition least;

    auto operator<=>(const Revisit&) const = default;
  };

  void load_place();
  bool revisit(Now now);
  void note_damage(FileKind kind, const NextFile& damaged);
  bool check_new_file(Now now);
  void go_on_with_pass(Now now);
  void check_file(FileKind kind, ScrubOrder order);
  bool check_next_batches();
  void end_pass();
  void pause_for(Duration pause);

  ReplicaStore& store_;
  const std::function<void(const FileRef&)> on_damaged_;
  State state_ = State::started;
  Uptime due_ = long_ago;
  Duration pause_{};

  ScrubPlace place_;
  Uptime pass_due_ = long_ago;
  // An earlier run began this pass. The disk may have been harmed since, so no rest follows it.
  bool pass_is_resumed_ = false;
  std::uint64_t bytes_in_pass_ = 0;
  int new_files_in_a_row_ = 0;
  // The new blocks that it has checked have used up their share of the time until then.
  Uptime samples_paid_at_ = long_ago;
  std::uint64_t unpaid_sample_bytes_ = 0;

  // Damage is looked at again until it is mended. The repair's queue may have had no place for it,
  // and only a mended index leads to the files beneath it.
  std::set<Revisit> to_revisit_;
  std::vector<Revisit> revisiting_;
  Uptime revisits_due_ = long_ago;

  // After the files, a pass goes through the log by stream.
  StreamId stream_{};
  std::uint64_t number_ = 0;
  std::uint64_t last_number_ = 0;  // Held when the pass got to this stream, so that it ends.
};

}  // namespace freezeframe::storage
