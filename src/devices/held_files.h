// Keeps on disk the frames that wait for a configuration, and each device's last configuration. The
// next run holds those frames again. docs/stored-formats.md has the format.
#pragma once

#include <deque>
#include <map>

#include "devices/entry_file.h"
#include "devices/feed.h"
#include "devices/held_entries.h"

namespace freezeframe::devices {

class HeldFiles {
 public:
  static constexpr std::string_view kind = "held";

  // For each device, how many of its frames no longer wait.
  using Counts = std::vector<std::uint64_t>;

  // `folder` is for the configurations.
  HeldFiles(Disk& disk, std::filesystem::path folder, Feed& feed);

  // Gives the devices the frames that ended runs left in `files`, and their last configurations.
  void resume(const std::vector<std::filesystem::path>& folders,
              std::map<std::string, HeldRemains::OfDevice> remains, std::vector<EntryFile> files);

  // Counts and logs the frames that were kept of a device which is no longer listed.
  static void give_up(Feed::State& state, const std::string& label, std::uint64_t count);

  // Writes and syncs the frames of each device whose first has waited this long.
  Result<> store(Duration waited);

  // When the first frame came that waits and is not on disk, or `end_of_time`.
  Instant unstored_from(const Feed::State& state) const;

  // Empty unless some frame on disk no longer waits.
  Counts released() const;

  // The records of those frames are safe elsewhere, or counted.
  Result<> settle(const Counts& released);

  // Those that the next run has no need of. It is for the caller to remove them.
  std::vector<EntryFile> take_spent();

  void list_in(gateway::Statement& statement, Now now) const;

 private:
  struct Segment {
    EntryFile file;
    std::map<std::size_t, std::uint64_t> ends;  // By device, the number after its last frame here.
  };

  struct Progress {
    std::uint64_t stored = 0;   // Its frames before this number are on disk, or never waited long.
    std::uint64_t settled = 0;  // And those before this are not needed.
    std::optional<Link::Sender> described;   // As the last segment has it.
    Link::Sender noted;                      // As `configurations` has it,
    std::optional<DoubtedSpan> unconfirmed;  // and likewise.
  };

  void note_configuration(const Device& device, Progress& progress);
  Segment& segment();
  void add_settled(std::size_t device);
  Result<> store_configurations();
  bool is_spent(const Segment& segment) const;

  Disk& disk_;
  std::filesystem::path folder_;
  Feed& feed_;
  std::uint64_t run_;
  std::vector<std::string> labels_;
  std::vector<Progress> progress_;
  std::vector<EntryFile> inherited_;
  std::deque<Segment> segments_;
  bool stored_ = false;  // The last `store` succeeded.
  bool configurations_changed_ = false;
};

}  // namespace freezeframe::devices
