#include "gateway/outbox/outbox.h"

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

void Outbox::Kept::take_back(std::vector<Parcel>& parcels, Origin origin, Context& context) {
  for (std::size_t part = 0; part < parts; ++part) {
    RunTable& table = *tables()[part];
    std::optional<Parcel>& left = spooled[part].left;
    if (!left && table.size() == 0) continue;
    Parcel& parcel = parcels.emplace_back(left ? std::move(*left) : label_of(table));
    if (part + 1 < parts) parcel.arrival.origin = origin;
    if (left) continue;
    parcel.records = context.new_table();
    std::swap(*parcel.records, table);
  }
}

void Outbox::Kept::spool(GroupId group, Uptime arrived_by, Spool& spool) {
  if (!spool.lacks(arrival(), arrived_by)) return;
  for (std::size_t part = 0; part < parts; ++part) {
    RunTable& table = *tables()[part];
    if (spool.rewriting()) spooled[part].rows = 0;
    if (table.size() == spooled[part].rows) continue;
    spooled[part].extent = spool.write(group, label_of(table), table);
    if (!spooled[part].extent) return;
    spooled[part].rows = table.size();
  }
  on_spooled();
}

bool Outbox::Kept::leave_memory() {
  for (std::size_t part = 0; part < parts; ++part) {
    const std::size_t rows = tables()[part]->size();
    const std::optional<SpoolExtent>& extent = spooled[part].extent;
    if (rows > 0 && (rows != spooled[part].rows || !extent || !is_written(*extent))) return false;
  }
  for (std::size_t part = 0; part < parts; ++part) {
    RunTable& table = *tables()[part];
    if (table.size() > 0) spooled[part].left.emplace(label_of(table)).extent = spooled[part].extent;
  }
  free_tables();
  return true;
}

Outbox::Outbox(Context& context) : context_(context), open_(std::make_unique<Kept>(context)) {}

void Outbox::restart(Instant floor) {
  sent_.clear();
  acked_ = left_ = unacked_bytes_ = 0;
  open_->spooled = {};
  open_->start(1, floor);
}

void Outbox::cut(StreamWriter& writer, Instant seal) {
  open_->send(writer, seal);
  unacked_bytes_ += open_->bytes();
  sent_.push_back(std::move(open_));
  if (spare_.empty()) spare_.push_back(std::make_unique<Kept>(context_));
  open_ = std::move(spare_.back());
  spare_.pop_back();
  open_->spooled = {};
  open_->start(sent_.back()->number() + 1, seal);
}

Draft& Outbox::ack() {
  CHECK(acked_ < sent_.size(), "an ack for a batch that was not sent");
  CHECK(left_ == 0, "a draft is acked that has left memory");
  Draft& draft = *sent_[acked_++];
  unacked_bytes_ -= draft.bytes();
  return draft;
}

void Outbox::forget_acked(Uptime sent_before) {
  for (; acked_ > 0 && (sent_.front()->sent_at() < sent_before || acked_ > acked_kept_max);
       --acked_) {
    if (spare_.size() < spare_drafts_max) spare_.push_back(std::move(sent_.front()));
    sent_.pop_front();
  }
}

const Draft* Outbox::draft_of(Link link) const {
  const auto back = static_cast<std::uint16_t>(open_->number() - link.batch);
  if (link.row == Link::nowhere || back > sent_.size()) return nullptr;
  return back == 0 ? open_.get() : sent_[sent_.size() - back].get();
}

std::optional<Uptime> Outbox::sent_at(std::uint64_t number) const {
  const std::uint64_t back = open_->number() - number;
  if (back == 0 || back > sent_.size()) return std::nullopt;
  return sent_[sent_.size() - back]->sent_at();
}

std::optional<Judged> Outbox::find(Link latest, const Key& key) const {
  Link link = latest;
  for (int step = 0; step < search_steps_max; ++step) {
    const Draft* draft = draft_of(link);
    if (draft == nullptr) break;
    if (std::optional<Judged> found = draft->match(link, key)) return found;
  }
  return std::nullopt;
}

Outbox::Kept& Outbox::unacked(std::size_t nth) const {
  return nth < unacked_batches() ? *sent_[acked_ + nth] : *open_;
}

std::vector<Parcel> Outbox::take_back_unacked() {
  std::vector<Parcel> parcels;
  // Unless the stream was given up, its end has shown that none of them is delivered.
  const Origin origin = left_ > 0 ? Origin::unacked : Origin::own;
  for (std::size_t nth = 0; nth <= unacked_batches(); ++nth)
    unacked(nth).take_back(parcels, origin, context_);
  if (!parcels.empty()) RARE_PATH("gateway: records are judged again");
  restart(seal());
  return parcels;
}

void Outbox::spool(GroupId group, Uptime arrived_by) {
  for (std::size_t nth = 0; nth <= unacked_batches(); ++nth)
    unacked(nth).spool(group, arrived_by, *context_.spool);
}

bool Outbox::is_outgrowing_memory() const {
  return deaf_ && !stuck_ && unacked_for(leave_memory_after) &&
         unacked_bytes_ >= leave_memory_above;
}

std::size_t Outbox::leave_memory() {
  const std::size_t before = left_;
  for (; left_ < unacked_batches(); ++left_) {
    Kept& draft = unacked(left_);
    const std::size_t bytes = draft.bytes();
    if (!draft.leave_memory()) break;
    RARE_PATH("gateway: a draft leaves memory");
    unacked_bytes_ -= bytes - draft.bytes();
  }
  return left_ - before;
}

bool Outbox::is_saturated() const {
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

bool Outbox::unacked_for(Duration span) const {
  return unacked_batches() > 0 && context_.now.steady >= unacked(0).sent_at() + span;
}

Uptime Outbox::oldest() const {
  Uptime oldest = never;
  for (std::size_t nth = 0; nth <= unacked_batches(); ++nth) {
    if (unacked(nth).offers() > 0 || nth < left_)
      oldest = std::min(oldest, unacked(nth).arrival().earliest);
  }
  return oldest;
}

}  // namespace freezeframe::gateway
