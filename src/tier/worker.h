// The rounds of one replica on one tier, and what they remember from one to the next. Little of
// that is stored: a replica that starts finds out again from the receipts.
#pragma once

#include "tier/auditor.h"
#include "tier/deleter.h"
#include "tier/evictor.h"
#include "tier/host.h"
#include "tier/returned_spans.h"
#include "tier/snapshot_writer.h"
#include "tier/tenure.h"

namespace freezeframe::tier {

// Stored in a replica's folder, so that it can read its history before it has heard its group.
constexpr std::string_view note_name = "tier";
struct Note {
  std::string url;
  Life life{};
  std::vector<TierSettings::Source> sources;
  // Its files up to here had receipts, and were old enough to evict.
  Instant evictable_through = beginning_of_time;
  AuditPlace audited;  // Release 0.7.0 leaves it out.

  bool operator==(const Note&) const = default;
};

class Worker {
 public:
  Worker(Seat seat, Note note, storage::Folder folder, GroupId group,
         const std::shared_ptr<ObjectStore>& store, std::shared_ptr<TierFiles> files);

  // Blocks. One runs at a time.
  RoundOutcome run(const RoundInputs& inputs);

 private:
  Result<> renew_tenure(const RoundInputs& inputs);
  Result<> read_manifest(Round& round);
  Result<> check_is_the_right_store(Round& round);
  Result<> prepare(Round& round);
  void work_as_a_keeper(Round& round);
  Result<> work_as_a_seeker(Round& round);
  Result<> claim(Round& round);
  Result<> tend_pin(Round& round);
  Result<> audit(Round& round);
  Result<> evict(Round& round);
  void forget_what_is_stored();
  void look_for_obstacles(Round& round);

  Note note_;
  const storage::Folder folder_;
  const std::shared_ptr<TierFiles> files_;
  std::optional<GroupObjects> objects_;  // Of its branch. Never empty.
  const std::string place_;
  Tenure tenure_;
  bool checked_ = false;
  bool had_a_manifest_ = false;  // In its last round, its own or another branch's.
  std::optional<Uptime> seeking_since_;
  Uptime pin_due_ = long_ago;
  Uptime note_due_ = long_ago;
  std::pair<std::string, Uptime> lost_manifest_{"", long_ago};  // It is reported until then.
  ReturnedSpans returned_;
  Uploader uploader_;
  SnapshotWriter snapshots_{*objects_};
  Evictor evictor_;
  Auditor auditor_{note_.audited};
  Deleter deleter_;
};

}  // namespace freezeframe::tier
