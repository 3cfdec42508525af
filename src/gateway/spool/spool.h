// A bounded log on the gateway's own disk, for records that have waited long for their verdicts.
// docs/stored-formats.md has the bytes.
//
// Nothing is taken out of it. A file is removed once every record that had arrived by its last
// write has a verdict, so a restart may offer some records again.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <map>
#include <set>

#include "gateway/context.h"
#include "gateway/records/parcel.h"

namespace freezeframe::gateway {

struct SpoolFile {
  std::string path;
  std::uint64_t size = 0;     // With what is still to be written.
  std::uint64_t written = 0;  // This much can be read back.
  bool failed = false;        // No more will be.
  bool torn = false;          // A sync has failed, which may have undone writes.
  Uptime begun;
  Uptime newest = long_ago;  // None of its records arrived after this.
  Bytes pending;
  boost::unordered_flat_set<SensorId> sensors;  // That its entries have named.
};

class Spool {
 public:
  // A record is written once it is this old, at the next review. So a kill loses at most the sum of
  // these, and the time that a write takes.
  static constexpr Duration patience = 100ms;
  static constexpr Duration review_every = 50ms;
  static constexpr Duration loss_max = 200ms;

  // What earlier runs left for one group.
  struct Remains {
    std::vector<Parcel> parcels;  // In order of arrival.
    std::set<SensorId> sensors;
  };

  Spool(Context& context, Disk& disk, Workers& workers)
      : context_(context), disk_(disk), workers_(workers) {}

  // Call it first, and once. It blocks.
  std::map<GroupId, Remains> recover();

  // Whether such records are to be written in this review. After a failed write, any may be
  // missing.
  bool lacks(const Arrival& arrival, Uptime arrived_by) const {
    return (rewriting_ ? arrival.earliest : arrival.unspooled) <= arrived_by;
  }
  bool rewriting() const { return rewriting_; }

  // Nothing if the spool is full or failing. `label` is the parcel of these records.
  std::optional<SpoolExtent> write(GroupId group, const Parcel& label, RunTable& records);

  // Starts to bring back a parcel's records. True once it has them, less any that are damaged.
  bool read(Parcel& parcel);

  // Ends a review: starts its writes, and removes the files that nothing older still needs.
  void flush(Uptime oldest_pending);

  // Once all is written and synced, this leaves word that the run lost nothing, unless it did.
  void close();
  bool closing() const { return closing_; }
  bool closed() const { return marked_closed_ && jobs_ == 0; }

  // The run before this one is known to have lived until then.
  void narrow_lost_span(Instant alive_at);

  // P11. Until then, a kill of this run too leaves that span to the next one.
  void on_lost_span_told();

  std::uint64_t bytes() const { return bytes_; }
  const std::optional<Error>& trouble() const { return trouble_; }

 private:
  using FilePtr = std::shared_ptr<SpoolFile>;

  Result<> recover_marker();
  Result<> recover_file(const std::string& path, std::vector<std::pair<Instant, Parcel>>& parcels,
                        std::set<SensorId>& sensors);
  bool any_torn() const { return std::ranges::any_of(files_, &SpoolFile::torn); }
  void write_marker(Instant unspooled_from, std::function<void(bool)> done = {});
  void end_trouble();
  const FilePtr& file_for(GroupId group);
  void start_write(const FilePtr& file);
  void start_sync();
  void forget_before(Uptime oldest_pending);
  void run(Lane lane, std::function<Result<>()> job, std::function<void(bool)> done = {});
  void on_trouble(Error error);

  Context& context_;
  Disk& disk_;
  Workers& workers_;
  std::vector<FilePtr> files_;
  std::map<GroupId, FilePtr> current_;
  std::uint64_t next_serial_ = 0;
  std::uint64_t bytes_ = 0;
  std::uint64_t unwritten_bytes_ = 0;
  std::set<std::string> unsynced_;
  bool syncing_ = false;
  std::size_t jobs_ = 0;

  Instant started_;
  Uptime started_at_;
  Instant unspooled_before_ = end_of_time;  // The last run may have lost all from then on.
  bool owes_lost_span_ = false;
  Instant owed_from_;
  bool ending_trouble_ = false;
  std::optional<Error> trouble_;
  Instant unspooled_from_;  // When that began.
  Uptime troubled_at_ = long_ago;
  Uptime retry_at_ = long_ago;
  bool rewriting_ = false;
  bool refused_ = false;  // A write, in this review.
  bool closing_ = false;
  bool marked_closed_ = false;
};

}  // namespace freezeframe::gateway
