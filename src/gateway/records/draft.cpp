#include "gateway/records/draft.h"

#include <algorithm>

#include "base/check.h"
#include "gateway/records/saved_verdicts.h"

namespace freezeframe::gateway {

Draft::Draft(Context& context)
    : context_(context),
      saved_{RunTable(context.layouts)},
      rejected_{RunTable(context.layouts)},
      repeats_{RunTable(context.layouts)} {}

void Draft::start(std::uint64_t number, Instant seal_before) {
  for (Part* part : {&saved_, &rejected_, &repeats_}) {
    part->table.clear(++context_.tables_begun);
    part->verdicts.clear();
  }
  notes_.clear();
  number_ = number;
  other_bytes_ = 0;
  seal_before_ = seal_before;
  urgent_ = false;
  arrival_ = context_.arrival();
  sent_at_ = never;
}

void Draft::add_other(Part& part, const Offer& offer, Stamp stamp, Verdict verdict,
                      std::uint32_t layout, Link earlier) {
  part.table.add(offer, offer.flags, stamp, layout, earlier);
  part.verdicts.push_back(verdict);
  other_bytes_ = rejected_.table.bytes() + repeats_.table.bytes();
}

void Draft::reject(const Offer& offer, Instant base, Verdict reason, std::uint32_t layout,
                   Link& latest) {
  add_other(rejected_, offer, {base}, reason, layout, latest);
  latest = link_to(true, rejected_.table.size() - 1);
}

void Draft::reject_all(RunTable& records, Verdict reason) {
  CHECK(empty(), "a whole table goes in a draft of its own");
  std::swap(rejected_.table, records);
  rejected_.verdicts.assign(rejected_.table.size(), reason);
  other_bytes_ = rejected_.table.bytes();
}

bool is_retry_of(const Offer& offer, const Record& record) {
  const bool timed = !is_untimed(offer.flags) && !is_untimed(record.flags);
  return std::ranges::equal(offer.values, record.values) && (!timed || offer.time == record.time);
}

void Draft::repeat(const Offer& offer, const Judged& first, std::uint32_t layout) {
  const Record& record = first.record;
  const bool same = is_retry_of(offer, record);
  Offer shown = offer;
  if (same) std::tie(shown.time, shown.flags) = std::tie(record.time, record.flags);
  if (same && first.verdict == Verdict::future) shown.flags |= came_early;  // It may be spooled.
  add_other(repeats_, shown, record.stamp, same ? first.verdict : Verdict::conflict, layout);
}

void Draft::restore(Offer offer, const Judged& first, std::uint32_t layout) {
  const Record& record = first.record;
  std::tie(offer.time, offer.flags) = std::tie(record.time, record.flags);
  if (first.verdict == Verdict::saved) {
    saved_.table.add(offer, offer.flags, record.stamp, layout);
  } else {
    add_other(rejected_, offer, record.stamp, first.verdict, layout);
  }
}

std::size_t Draft::offers() const {
  return saved_.table.size() + rejected_.table.size() + repeats_.table.size();
}

void Draft::send(StreamWriter& writer, Instant seal, Duration age) {
  sent_at_ = context_.now.steady;
  BatchContent& content = context_.scratch.content;
  rejected_.table.copy_to(content.rejected);
  drop_own_flags(content.rejected);
  content.reasons = rejected_.verdicts;
  content.notes = notes_;
  writer.send(seal, saved_.table.encode(context_.scratch.sheets, content), context_.now, age);
}

void Draft::report_saved(GroupId group, const BatchView& batch) {
  if (saved_.table.size() > 0)
    gateway::report_saved(context_, group, seal_before_, batch, saved_.table.tickets());
}

void Draft::report(GroupId group, const Keep& keep) {
  if (saved_.table.size() > 0 && sent_at_ == never) {
    context_.report(saved_.table, std::vector(saved_.table.size(), Verdict::saved), group,
                    seal_before_, false);
  }
  for (const Part* part : {&rejected_, &repeats_}) {
    const bool repeats = part == &repeats_;
    if (part->table.size() > 0 &&
        !keep(label_of(part->table), part->table, part->verdicts, seal_before_, repeats)) {
      context_.report(part->table, part->verdicts, group, seal_before_, repeats);
    }
  }
}

std::optional<Judged> Draft::match(Link& link, const Key& key) const {
  const Part& part = link.rejected() ? rejected_ : saved_;
  const std::size_t row = std::exchange(link, {}).row();
  if (row >= part.table.size()) return std::nullopt;
  const Record record = part.table.record(row);
  if (record.key.sensor != key.sensor) return std::nullopt;
  if (record.key == key) {
    return Judged{record, &part == &saved_ ? Verdict::saved : part.verdicts[row], number_};
  }
  link = part.table.earlier(row, key);
  return std::nullopt;
}

// A lifted stamp is above its base time, so this may overstate the greatest.
Parcel Draft::label_of(const RunTable& table) const {
  Parcel parcel{.count = table.size(), .arrival = arrival_, .greatest_base = end_of_time};
  parcel.arrival.latest = std::min(sent_at_, context_.now.steady);
  parcel.has_untimed = table.any_has(flag::untimed);
  return parcel;
}

}  // namespace freezeframe::gateway
