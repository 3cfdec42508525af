#include "gateway/late/untold.h"

namespace freezeframe::gateway {

// Only a sensor's writer gives any other verdict. Beside a pair, only a gateway with a spool logs
// the records of a sensor that it does not hold.
bool Untold::may_be_logged_twice(const RunTable& records,
                                 const std::vector<Verdict>& verdicts) const {
  const auto is_of_the_log = [](Verdict verdict) {
    return verdict == Verdict::late || verdict == Verdict::future || verdict == Verdict::conflict;
  };
  if (context_.dataset->archive || std::ranges::none_of(verdicts, is_of_the_log)) return false;
  if (context_.setup.options.standby) return true;
  if (context_.spool == nullptr) return false;
  bool any = false;
  records.for_each([&](const Offer& offer, Instant, std::uint32_t) {
    const std::optional<std::uint32_t> index = sensors_.find(offer.key.sensor);
    any = any || !index || !sensors_.holds(*index);
  });
  return any;
}

void Untold::report(Draft& draft, GroupId group) {
  draft.report(group, [this](Parcel parcel, const RunTable& records,
                             const std::vector<Verdict>& verdicts, Instant seal, bool repeats) {
    if (!may_be_logged_twice(records, verdicts)) return false;
    parcel.records = context_.new_table();
    *parcel.records = records;
    bytes_ += records.bytes();
    count_ += records.size();
    parts_.push_back({std::move(parcel), verdicts, seal, repeats, reach_});
    return true;
  });
}

Untold::Part Untold::pop_front() {
  Part part = std::move(parts_.front());
  parts_.pop_front();
  bytes_ -= part.parcel.records->bytes();
  count_ -= part.parcel.count;
  return part;
}

Uptime Untold::oldest() const {
  Uptime oldest = never;
  for (const Part& part : parts_) oldest = std::min(oldest, part.parcel.arrival.earliest);
  return oldest;
}

}  // namespace freezeframe::gateway
