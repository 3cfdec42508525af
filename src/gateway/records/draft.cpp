#include "gateway/records/draft.h"

#include <algorithm>

#include "base/check.h"
#include "gateway/spool/spool.h"

namespace freezeframe::gateway {
namespace {

// Further back than this, a replica finds a key sooner.
constexpr int search_steps_max = 64;

// A fifth of a second of a group at full load, or four seconds of its slowest batches. What comes
// after them waits in the backlog, which need not stay in memory.
constexpr std::size_t unacked_bytes_max = 8 << 20;
constexpr std::size_t unacked_batches_max = 512;

// A writer that cannot hear loses its stream a grace after it stops, and its records are then late.
// So it goes on while it has memory to spare, for minutes of the batches that it then cuts.
constexpr std::size_t deaf_unacked_batches_max = 2048;

// But it is more likely that its group is down, and a spool is then to keep its memory level. So
// with one it goes past the usual bytes only to these, and only for a while unless drafts leave
// memory. They begin to a little before it would stop.
constexpr std::size_t deaf_unacked_bytes_max = 64 << 20;
constexpr Duration short_deafness = 4s;
constexpr Duration leave_memory_after = short_deafness * 3 / 4;
constexpr std::size_t leave_memory_above = unacked_bytes_max * 3 / 4;

// A script may come in a flood, and every picture waits for the seal that is queued behind that.
constexpr std::size_t script_unacked_bytes_max = 1 << 20;

constexpr std::size_t acked_kept_max = 48;
constexpr std::size_t spare_drafts_max = 4;

}  // namespace

Draft::Draft(Context& context)
    : context_(context),
      saved_{RunTable(context.layouts)},
      rejected_{RunTable(context.layouts)},
      repeats_{RunTable(context.layouts)} {}

void Draft::start(std::uint64_t number, Instant seal_before) {
  for (Part* part : {&saved_, &rejected_, &repeats_}) {
    part->table.clear();
    part->earlier.clear();
    part->spooled = 0;
    part->extent.reset();
    part->left.reset();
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
                      std::uint32_t layout) {
  part.table.add(offer, offer.flags, stamp, layout);
  part.verdicts.push_back(verdict);
  other_bytes_ = rejected_.table.bytes() + repeats_.table.bytes();
}

void Draft::reject(const Offer& offer, Instant base, Verdict reason, std::uint32_t layout,
                   Link& latest) {
  add_other(rejected_, offer, {base}, reason, layout);
  rejected_.earlier.push_back(std::exchange(latest, link_to_last(rejected_)));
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
  std::size_t count = 0;
  for (const Part* part : {&saved_, &rejected_, &repeats_})
    count += part->left ? part->left->count : part->table.size();
  return count;
}

void Draft::send(StreamWriter& writer, Instant seal) {
  sent_at_ = context_.now.steady;
  BatchContent& content = context_.scratch.content;
  saved_.table.lend(content.saved);
  rejected_.table.lend(content.rejected);
  drop_own_flags(content.saved);
  drop_own_flags(content.rejected);
  content.reasons = rejected_.verdicts;
  content.notes = notes_;
  writer.send(seal, content, context_.now);
  saved_.table.take_back(content.saved);
  rejected_.table.take_back(content.rejected);
}

void Draft::report(GroupId group, const Keep& keep) {
  Scratch& scratch = context_.scratch;
  Records& records = scratch.content.saved;
  for (Part* part : {&saved_, &rejected_, &repeats_}) {
    if (part->table.size() == 0) continue;
    if (part != &saved_ &&
        keep(label_of(part->table), part->table, part->verdicts, seal_before_, part == &repeats_)) {
      continue;
    }
    if (part == &saved_) scratch.all_saved.resize(part->table.size(), Verdict::saved);
    part->table.list_tickets(scratch.tickets);
    part->table.lend(records);
    drop_own_flags(records);
    context_.report({records, part == &saved_ ? scratch.all_saved : part->verdicts, scratch.tickets,
                     group, seal_before_, part == &repeats_});
    part->table.take_back(records);
  }
}

std::optional<Judged> Draft::match(Link& link, const Key& key) const {
  const Part& part = link.rejected ? rejected_ : saved_;
  const std::size_t row = std::exchange(link, {}).row;
  if (row >= part.earlier.size()) return std::nullopt;
  const Record record = part.table.record(row);
  if (record.key.sensor != key.sensor) return std::nullopt;
  if (record.key == key) {
    return Judged{record, &part == &saved_ ? Verdict::saved : part.verdicts[row], number_};
  }
  link = part.earlier[row];
  return std::nullopt;
}

// A lifted stamp is above its base time, so this may overstate the greatest.
Parcel Draft::label_of(const RunTable& table) const {
  Parcel parcel{.count = table.size(), .arrival = arrival_, .greatest_base = end_of_time};
  parcel.arrival.latest = std::min(sent_at_, context_.now.steady);
  parcel.has_untimed = std::ranges::any_of(
      table.runs(), [](const RunTable::Run& run) { return is_untimed(run.flags); });
  return parcel;
}

void Draft::take_back(std::vector<Parcel>& parcels, Origin origin) {
  for (Part* part : {&saved_, &rejected_, &repeats_}) {
    if (!part->left && part->table.size() == 0) continue;
    Parcel& parcel =
        parcels.emplace_back(part->left ? std::move(*part->left) : label_of(part->table));
    if (part != &repeats_) parcel.arrival.origin = origin;
    if (part->left) continue;
    parcel.records = context_.new_table();
    std::swap(*parcel.records, part->table);
  }
}

void Draft::spool(GroupId group, Uptime arrived_by) {
  if (!context_.spool->lacks(arrival_, arrived_by)) return;
  for (Part* part : {&saved_, &rejected_, &repeats_}) {
    RunTable& table = part->table;
    if (context_.spool->rewriting()) part->spooled = 0;
    if (table.size() == part->spooled) continue;
    part->extent = context_.spool->write(group, label_of(table), table);
    if (!part->extent) return;
    part->spooled = table.size();
  }
  arrival_.unspooled = sent_at_ == never ? context_.now.steady : never;
}

bool Draft::leave_memory() {
  const std::array parts{&saved_, &rejected_, &repeats_};
  const auto is_spooled = [](const Part* part) {
    return part->table.size() == 0 ||
           (part->table.size() == part->spooled && part->extent && is_written(*part->extent));
  };
  if (!std::ranges::all_of(parts, is_spooled)) return false;
  for (Part* part : parts) {
    Part emptied{RunTable(context_.layouts)};
    if (part->table.size() > 0) emptied.left.emplace(label_of(part->table)).extent = part->extent;
    *part = std::move(emptied);
  }
  other_bytes_ = 0;
  return true;
}

Drafts::Drafts(Context& context) : context_(context), open_(std::make_unique<Draft>(context)) {}

void Drafts::restart(Instant floor) {
  sent_.clear();
  acked_ = left_ = unacked_bytes_ = 0;
  open_->start(1, floor);
}

void Drafts::cut(StreamWriter& writer, Instant seal) {
  open_->send(writer, seal);
  unacked_bytes_ += open_->bytes();
  sent_.push_back(std::move(open_));
  if (spare_.empty()) spare_.push_back(std::make_unique<Draft>(context_));
  open_ = std::move(spare_.back());
  spare_.pop_back();
  open_->start(sent_.back()->number() + 1, seal);
}

Draft& Drafts::ack() {
  CHECK(acked_ < sent_.size(), "an ack for a batch that was not sent");
  CHECK(left_ == 0, "a draft is acked that has left memory");
  Draft& draft = *sent_[acked_++];
  unacked_bytes_ -= draft.bytes();
  return draft;
}

void Drafts::forget_acked(Uptime sent_before) {
  for (; acked_ > 0 && (sent_.front()->sent_at() < sent_before || acked_ > acked_kept_max);
       --acked_) {
    if (spare_.size() < spare_drafts_max) spare_.push_back(std::move(sent_.front()));
    sent_.pop_front();
  }
}

const Draft* Drafts::draft_of(Link link) const {
  const auto back = static_cast<std::uint16_t>(open_->number() - link.batch);
  if (link.row == Link::nowhere || back > sent_.size()) return nullptr;
  return back == 0 ? open_.get() : sent_[sent_.size() - back].get();
}

std::optional<Uptime> Drafts::sent_at(std::uint64_t number) const {
  const std::uint64_t back = open_->number() - number;
  if (back == 0 || back > sent_.size()) return std::nullopt;
  return sent_[sent_.size() - back]->sent_at();
}

std::optional<Judged> Drafts::find(Link latest, const Key& key) const {
  Link link = latest;
  for (int step = 0; step < search_steps_max; ++step) {
    const Draft* draft = draft_of(link);
    if (draft == nullptr) break;
    if (std::optional<Judged> found = draft->match(link, key)) return found;
  }
  return std::nullopt;
}

Draft& Drafts::unacked(std::size_t nth) const {
  return nth < unacked_batches() ? *sent_[acked_ + nth] : *open_;
}

std::vector<Parcel> Drafts::take_back_unacked() {
  std::vector<Parcel> parcels;
  // Unless the stream was given up, its end has shown that none of them is delivered.
  const Origin origin = left_ > 0 ? Origin::unacked : Origin::own;
  for (std::size_t nth = 0; nth <= unacked_batches(); ++nth)
    unacked(nth).take_back(parcels, origin);
  if (!parcels.empty()) RARE_PATH("gateway: records are judged again");
  restart(seal());
  return parcels;
}

void Drafts::spool(GroupId group, Uptime arrived_by) {
  for (std::size_t nth = 0; nth <= unacked_batches(); ++nth) unacked(nth).spool(group, arrived_by);
}

bool Drafts::is_outgrowing_memory() const {
  return deaf_ && !stuck_ && unacked_for(leave_memory_after) &&
         unacked_bytes_ >= leave_memory_above;
}

std::size_t Drafts::leave_memory() {
  const std::size_t before = left_;
  for (; left_ < unacked_batches(); ++left_) {
    Draft& draft = unacked(left_);
    const std::size_t bytes = draft.bytes();
    if (!draft.leave_memory()) break;
    RARE_PATH("gateway: a draft leaves memory");
    unacked_bytes_ -= bytes - draft.bytes();
  }
  return left_ - before;
}

bool Drafts::is_saturated() const {
  const bool long_deaf = deaf_ && unacked_for(short_deafness);
  if (long_deaf && stuck_) return true;
  std::size_t most = unacked_bytes_max;
  if (deaf_ && context_.has_memory_to_spare) {
    if (!long_deaf || left_ > 0) most = deaf_unacked_bytes_max;
    if (context_.spool == nullptr) most = SIZE_MAX;
  }
  if (context_.policy.has_callers) most = script_unacked_bytes_max;
  if (context_.dataset->archive) most = context_.setup.options.buffer_bytes;
  return unacked_bytes_ >= most ||
         unacked_batches() >= (deaf_ ? deaf_unacked_batches_max : unacked_batches_max);
}

bool Drafts::unacked_for(Duration span) const {
  return unacked_batches() > 0 && context_.now.steady >= unacked(0).sent_at() + span;
}

Uptime Drafts::oldest() const {
  Uptime oldest = never;
  for (std::size_t nth = 0; nth <= unacked_batches(); ++nth) {
    if (unacked(nth).offers() > 0) oldest = std::min(oldest, unacked(nth).arrival().earliest);
  }
  return oldest;
}

}  // namespace freezeframe::gateway
