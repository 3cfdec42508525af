#include "gateway/late/pending_rejections.h"

#include "gateway/spool/spool.h"

namespace freezeframe::gateway {
namespace {

// Only a sensor's writer gives any other verdict.
bool is_of_the_log(Verdict verdict) {
  return verdict == Verdict::late || verdict == Verdict::future || verdict == Verdict::conflict;
}

}  // namespace

// The tails show what was logged by a stream that had closed before this gateway came.
void PendingRejections::on_message(const GroupMessage& message) {
  if (const auto* update = std::get_if<RowUpdate>(&message))
    term_heard_of_ = std::max(term_heard_of_, update->row.epoch.term);
  const auto* committed = std::get_if<Committed>(&message);
  if (committed == nullptr || committed->config.term <= term_known_) return;
  for (const Stream& stream : committed->config.streams)
    had_a_rival_ |= stream.of_a_rival && (!stream.closed || raw(stream.id) > streams_known_);
  term_known_ = committed->config.term;
  streams_known_ = committed->config.streams_opened;
}

// Beside a pair, only a gateway with a spool logs the records of a sensor that it does not hold.
bool PendingRejections::is_shared(const RunTable& records) const {
  if (context_.policy.shares_sensors) return true;
  if (context_.spool == nullptr) return false;
  bool any = false;
  records.for_each([&](const Offer& offer, Instant, std::uint32_t) {
    const std::optional<std::uint32_t> index = sensors_.find(offer.key.sensor);
    any = any || !index || !sensors_.holds(*index);
  });
  return any;
}

void PendingRejections::report(Draft& draft, GroupId group) {
  draft.report(group, [this](Parcel parcel, const RunTable& records,
                             const std::vector<Verdict>& verdicts, Instant seal, bool repeats) {
    if (context_.dataset->archive || std::ranges::none_of(verdicts, is_of_the_log)) return false;
    const bool shared = is_shared(records);
    if (!shared && !may_have_a_rival()) return false;
    any_shared_ = shared || (any_shared_ && !empty());
    parcel.records = context_.new_table();
    *parcel.records = records;
    bytes_ += records.bytes();
    count_ += records.size();
    parts_.push_back({std::move(parcel), verdicts, seal, repeats, reach_});
    return true;
  });
}

PendingRejections::Part PendingRejections::pop_front() {
  Part part = std::move(parts_.front());
  parts_.pop_front();
  bytes_ -= part.parcel.records->bytes();
  count_ -= part.parcel.count;
  return part;
}

void PendingRejections::spool(GroupId group, Uptime arrived_by) {
  Spool& spool = *context_.spool;
  for (Part& part : parts_) {
    Parcel& parcel = part.parcel;
    if (spool.lacks(parcel.arrival, arrived_by) && !spool.puts_off() &&
        spool.write(group, parcel, *parcel.records)) {
      parcel.arrival.unspooled = never;
    }
  }
}

Uptime PendingRejections::oldest() const {
  Uptime oldest = never;
  for (const Part& part : parts_) oldest = std::min(oldest, part.parcel.arrival.earliest);
  return oldest;
}

}  // namespace freezeframe::gateway
