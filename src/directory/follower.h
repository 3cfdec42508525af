// A client's catalogue. It follows the log entry by entry, and takes a snapshot instead wherever
// that is less work, or it lacks sensors.
#pragma once

#include "directory/snapshot_loader.h"
#include "directory/snapshot_writer.h"

namespace freezeframe::directory {

class Follower {
 public:
  const Catalog& catalog() const { return state_->catalog; }
  const LogTrace& trace() const { return state_->trace; }
  CatalogPtr share();  // One that never changes.

  // Without any, it holds everything.
  void go_by(std::shared_ptr<const Wishes> wishes) { wishes_ = std::move(wishes); }

  enum class Keeps : std::uint8_t {
    nothing,
    a_copy,       // Entries, and a base if those would be many.
    every_entry,  // So it takes no snapshot.
  };
  void keep(Keeps keeps) { keeps_ = std::max(keeps_, keeps); }
  const KeptLog& kept() const { return kept_; }

  // Takes what it lacks of a log that was kept earlier. False if that is another directory's.
  bool recall(const KeptLog& log);

  // Takes these entries, which follow its own, up to one that it cannot follow from what it has.
  // Unless the directory `has_snapshots`, it goes on holding all that it does.
  Result<> take(std::span<const SharedBytes> entries, bool has_snapshots);

  // Whether it can go on with packed entries.
  bool takes_packed() const { return takes_packed_; }

  enum class Need : std::uint8_t {
    nothing,
    more_sensors,
    a_new_start,  // It is far behind, or an entry concerns a sensor that it lacks.
  };
  // Beside a log of this weight. It must not be called while an order is under way.
  Need need(std::uint64_t log_weight);
  SnapshotOrder order_for(Need need) const;

  // The answer to its last order. It must have taken no entry since that.
  void take_snapshot(SnapshotLoader& loaded);

  // It has the sensors, and adds them once it has the entries up to their version.
  bool awaits_entries() const { return addition_.has_value(); }

 private:
  CatalogState& edit();
  Result<bool> take_one(const SharedBytes& stored);
  void add_sensors_if_level();
  void stop_following_large_datasets();
  void start_from(StatePtr state);
  std::uint64_t replay_weight_max() const;

  std::shared_ptr<CatalogState> state_ = std::make_shared<CatalogState>();
  bool is_shared_ = false;
  std::shared_ptr<const Wishes> wishes_;
  std::size_t wishes_met_ = 0;
  std::optional<CatalogState> addition_;
  bool is_stuck_ = false;
  bool takes_packed_ = true;
  bool has_recalled_ = false;
  Keeps keeps_ = Keeps::nothing;
  KeptLog kept_;
};

}  // namespace freezeframe::directory
