// A bounded log on the gateway's own disk, for records that have waited long for their verdicts.
// docs/stored-formats.md has the bytes.
//
// Nothing is taken out of it. A file is removed once every record that had arrived by its last
// write has a verdict, so a restart may offer some records again. Its marker states up to when all
// that the gateway has heard is safe, and in how much of which files. A lost span follows from
// that.
#pragma once

#include <boost/container/flat_set.hpp>
#include <map>
#include <set>

#include "gateway/clock/sensors_time.h"
#include "gateway/context.h"
#include "gateway/shares.h"
#include "gateway/spool/entry.h"
#include "gateway/spool/lodgings.h"
#include "gateway/spool/lost_span.h"
#include "gateway/spool/marker.h"
#include "gateway/spool/safety.h"

namespace freezeframe::gateway {

struct SpoolFile {
  // What becomes of it once nothing waits for it.
  enum class End : std::uint8_t {
    removed,
    set_aside,  // Some of it is damaged.
    stays,      // Some of it could not be read, so the next run tries again.
  };

  std::string path;
  GroupId group{};
  boost::container::flat_set<GroupId> moved_to;  // Records of this run may have gone there since.
  std::uint64_t size = 0;                        // With what is still to be written.
  std::uint64_t written = 0;                     // This much can be read back.
  std::uint64_t kept = 0;                        // And this much is in the marker.
  bool failed = false;                           // No more will be.
  bool torn = false;                             // A sync has failed, which may have undone writes.
  Uptime begun;
  Uptime newest = long_ago;  // None of its records arrived after this.
  Instant heard_after;       // As its labels say.
  Uptime heard_at;           // The same, in case the clock is moved.
  End end = End::removed;
  Bytes pending;
  std::size_t last_write = 0;     // In bytes.
  std::vector<bool> sensors;      // By id: those that its entries have named.
  Duration sensors_correction{};  // As in its last label, if it is an earlier run's.
};

inline bool is_written(const SpoolExtent& extent) {
  return extent.offset + extent.size <= extent.file->written;
}

class Spool {
 public:
  // A record is written once it is this old, at the next review. So a kill loses at most the sum of
  // these, and the time that a write takes.
  static constexpr Duration patience = 100ms;
  static constexpr Duration review_every = 50ms;
  static constexpr Duration loss_max = 200ms;

  // A record's time is a little before its arrival, and a span should cover both.
  static constexpr Duration span_slack = 50ms;

  // By the `settings_version` of the catalogue that their run then had.
  using LastWritten = std::map<std::uint64_t, Instant>;

  // What earlier runs left for one group.
  struct Remains {
    std::vector<Parcel> parcels;
    std::set<SensorId> sensors;
    Instant heard_after = end_of_time;
    LastWritten last_written;
  };

  // No record without a verdict arrived before these moments.
  struct Pending {
    Uptime oldest;
    Uptime rerouted_at;  // A file that this run had begun by then may have any group's records.
    boost::container::flat_map<GroupId, Uptime> of_group;
  };

  Spool(Context& context, Disk& disk, Workers& workers)
      : context_(context), disk_(disk), workers_(workers) {}

  // Call it first, and once. It blocks. Earlier runs' sources may have lost all from `lost_from`
  // on.
  void recover(std::optional<Instant> lost_from);

  // For a run that has ended since: each of its files is put here under a serial that is reserved,
  // and is then looked at, which blocks. `inherit` adds them all to the remains.
  std::uint64_t reserve_serials(std::size_t count) {
    return std::exchange(next_serial_, next_serial_ + count);
  }
  void look_at(const std::string& name, const std::optional<Marker>& killed);
  void inherit(Instant lost_from);

  // Whether a kill of this run would leave to the next any span that is still owed.
  bool has_marked_lost_span() const {
    return marked_ && !marking_ && stated_.safe_through <= lost_.owed_from();
  }

  // What can be offered again by the present catalogue. The rest waits for a later one, or is of
  // another life of the dataset. Such files are never sent, and never removed.
  std::map<GroupId, Remains> take_remains();
  bool has_remains() const { return !left_.empty(); }
  bool awaits_sensors() const { return awaits_sensors_; }  // Only for those to be fetched.
  bool had_remains() const { return had_remains_; }
  const std::vector<std::string>& unsent_files() const { return unsent_files_; }

  // Tell it which writer is given a sensor's remains, and of each move. Unless that `takes_all`,
  // the writer that the sensor leaves may still have some of its records.
  void on_placed(GroupId named, SensorId sensor, GroupId at) { lodgings_.add(named, sensor, at); }
  void on_moved(const std::set<SensorId>& sensors, GroupId from, GroupId to, bool takes_all);

  // Whether such records are to be written in this review. After a failed write, any may be
  // missing.
  bool lacks(const Arrival& arrival, Uptime arrived_by) const {
    return (rewriting_ ? arrival.earliest : arrival.unspooled) <= arrived_by;
  }
  bool rewriting() const { return rewriting_; }

  // Whether this review has written enough for one turn, so that a parcel is to wait for the next.
  // Then that is due at once.
  bool puts_off();
  bool has_put_off() const { return put_off_; }

  void set_limit(std::uint64_t bytes) { limit_ = bytes; }
  void set_groups(std::size_t groups) { groups_ = groups; }  // That share it.

  // Nothing if the group's share is full, or the disk failing. `label` is the parcel of these
  // records. If they are what a batch saves, its body stands for them. In a rewriting, a later run
  // orders it by `rewritten_as`, if that is given, and otherwise by its oldest record.
  std::optional<SpoolExtent> write(GroupId group, const Parcel& label, RunTable& records,
                                   const SharedBytes& batch = {},
                                   std::optional<Uptime> rewritten_as = {});

  // Starts to bring back a parcel's bytes. True once that has ended.
  bool fetch(Parcel& parcel);

  // Then, for a parcel of one write: that entry. Null if it is unreadable.
  static const StoredEntry* entry_of(const Parcel& parcel);

  // Fetches a parcel's records. True once it has them, less any that are damaged.
  bool read(Parcel& parcel);

  // Ends a review of all that had arrived by then: starts its writes, and removes the files that
  // nothing older still needs.
  void flush(Uptime arrived_by, const Pending& pending);

  // Every record offered by then has its verdict, or would outlast a loss of power.
  Uptime safe_through() const { return vouches_ ? safety_.offered_through() : long_ago; }

  bool clock_confirmed() const { return context_.clock_confirmed; }

  // Once all is written and synced, this leaves word that the run lost nothing, unless it did.
  void close();
  bool closing() const { return closing_; }
  bool closed() const { return ended_clean_.has_value() && jobs_ == 0 && spent_.empty(); }

  // P11. Until then, a kill of this run too leaves that span to the next one.
  void on_lost_span_told();
  bool has_lost_span_to_tell() const { return lost_.is_news(); }

  std::uint64_t bytes() const { return bytes_; }
  void describe(GatewayStatus& status) const;

 private:
  using FilePtr = std::shared_ptr<SpoolFile>;

  // An error may pass. But the seal may be waiting, so what cannot be read soon is counted as lost.
  static constexpr int read_tries_max = 4;

  // A file of an earlier run. Its `newest` is `never` until its parcels have their arrivals.
  struct Left {
    FilePtr file;
    GroupId group{};
    Life life{};
    Instant written;
    LastWritten last_written;
    std::set<SensorId> sensors;
    std::vector<std::pair<Instant, Parcel>> parcels;  // With when they arrived.
  };

  // recovery.cpp
  void heed(const LastMarkers& last);
  void add_to_lost_span(Instant from);
  void recover_file(const std::string& path, GroupId group, const std::optional<Marker>& killed);
  Result<> read_labels(Left& left, bool killed);
  Uptime arrival_of(const SpoolLabel& label) const;
  void order_what_is_left();
  bool is_of_another_life(const Left& left) const;
  bool is_in_catalog(const Left& left) const;
  void leave_unsent(const Left& left);

  bool any_torn() const { return std::ranges::any_of(files_, &SpoolFile::torn); }
  Instant heard_safely_through() const;
  Statement statement() const;
  void tend_marker();
  void write_marker(std::function<void(bool)> done = {});
  void remove_spent();
  void end(bool clean);
  void start_read(Parcel& parcel);
  void end_trouble();
  Duration hear_sensors(const RunTable& records);
  const FilePtr& file_for(GroupId group);
  void start_write(const FilePtr& file);
  void start_sync();
  Uptime oldest_in(const SpoolFile& file, const Pending& pending);
  void forget_spent(const Pending& pending);
  Shares shares() const;
  bool has_room(GroupId group, std::uint64_t bytes);
  void forecast(Uptime oldest_pending);
  void run(Lane lane, std::function<Result<>()> job, std::function<void(bool)> done = {});
  void on_trouble(Error error);

  Context& context_;
  Disk& disk_;
  Workers& workers_;
  const MarkerFiles marker_{disk_};
  std::vector<FilePtr> files_;
  std::vector<FilePtr> spent_;  // They go once the marker no longer lists them.
  std::map<GroupId, FilePtr> current_;
  std::uint64_t next_serial_ = 0;
  std::uint64_t limit_ = context_.setup.options.spool_bytes.value_or(UINT64_MAX);
  std::size_t groups_ = 1;
  std::uint64_t bytes_ = 0;
  boost::container::flat_map<GroupId, std::uint64_t> bytes_of_;
  Uptime forecast_at_ = context_.now.steady;
  std::uint64_t bytes_at_forecast_ = 0;
  std::optional<Duration> full_in_;
  std::uint64_t unwritten_bytes_ = 0;
  std::set<std::string> unsynced_;
  bool syncing_ = false;
  std::size_t jobs_ = 0;

  BootId boot_ = disk_.boot();
  std::map<BootId, Instant> boots_;  // As in `Hindsight`.
  SensorsTime sensors_time_;  // Of the records that it has written while the clock was unconfirmed.
  Instant started_;
  Uptime started_at_;
  std::vector<Left> found_;
  std::vector<Left> left_;
  Uptime last_left_ = long_ago;  // The arrival of the last of their parcels.
  bool had_remains_ = false;
  bool awaits_sensors_ = false;
  Lodgings lodgings_;
  std::vector<std::string> unsent_files_;
  LostSpan lost_;

  Safety safety_;
  Instant began_;  // As in the marker.
  Statement stated_;
  bool marked_ = false;   // The marker is whole and synced.
  bool vouches_ = false;  // It has been, so the spans of earlier runs are in it or are told.
  bool marking_ = false;

  std::optional<Error> trouble_;
  std::uint64_t setbacks_ = 0;  // Each refusal, and each job that has failed.
  Uptime troubled_at_ = long_ago;
  Uptime retry_at_ = long_ago;
  bool rewriting_ = false;
  std::uint64_t review_bytes_ = 0;
  bool put_off_ = false;
  bool refused_ = false;  // A write, in this review.
  bool closing_ = false;
  std::optional<bool> ended_clean_;  // As the marker was last made to say.
};

}  // namespace freezeframe::gateway
