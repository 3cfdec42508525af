// One group's answer to one request of a scan, once it has been checked. It is decoded only later,
// and perhaps on several threads, so it never changes.
#pragma once

#include "history/blocks/run.h"
#include "wire/packed_records.h"
#include "wire/read_messages.h"

namespace freezeframe::reads {

struct ScanPage {
  // It stands for the group's records in (after, through].
  RangePosition after;
  RangePosition through;
  bool is_last = false;
  GroupId group{};
  SharedBytes bytes;

  // Either it has records, in order,
  PackedRecords records;
  std::vector<Verdict> reasons;  // In the late log, one for each record.

  // or else runs, which may reach outside it.
  std::vector<storage::SensorRun> runs;
  std::vector<Layout> layouts;  // As they are stored.
  std::shared_ptr<const ChannelPlan> plan;
  std::size_t records_in_runs = 0;

  bool has_runs() const { return !runs.empty(); }
};

// `asked` is the request. Records of the sensors that are `left_out` are dropped. It fails as
// `damaged` if a run does not match its checksums.
Result<std::shared_ptr<ScanPage>> check_page(const Question& asked, const Answer& answer,
                                             std::shared_ptr<const ChannelPlan> plan,
                                             const std::vector<bool>& left_out);

// Of a RangeQuery or a LateQuery.
template <class MaybeConstQuery>
auto& range_of(MaybeConstQuery& query) {
  auto* late = std::get_if<LateQuery>(&query);
  return late != nullptr ? late->range : std::get<RangeQuery>(query);
}

}  // namespace freezeframe::reads
