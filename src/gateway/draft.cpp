#include "gateway/draft.h"

#include <algorithm>

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

// Further back than this, a replica finds a key sooner.
constexpr int search_steps_max = 64;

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
    part->verdicts.clear();
  }
  notes_.clear();
  number_ = number;
  other_bytes_ = 0;
  seal_before_ = seal_before;
  urgent_ = false;
  since_ = context_.now.steady;
}

void Draft::add_other(Part& part, const Offer& offer, Stamp stamp, Verdict verdict,
                      std::uint32_t layout) {
  part.table.add_raggedly(offer, offer.flags, stamp, layout);
  part.verdicts.push_back(verdict);
  other_bytes_ = rejected_.table.bytes() + repeats_.table.bytes();
}

void Draft::reject(const Offer& offer, Instant base, Verdict reason, std::uint32_t layout,
                   Link& latest) {
  add_other(rejected_, offer, {base}, reason, layout);
  rejected_.earlier.push_back(std::exchange(latest, link_to_last(rejected_)));
}

void Draft::repeat(const Offer& offer, Stamp stamp, Verdict verdict, std::uint32_t layout) {
  add_other(repeats_, offer, stamp, verdict, layout);
}

std::size_t Draft::offers() const {
  return saved_.table.size() + rejected_.table.size() + repeats_.table.size();
}

void Draft::send(StreamWriter& writer, Instant seal) {
  sent_at_ = context_.now.steady;
  BatchContent& content = context_.scratch.content;
  saved_.table.lend(content.saved);
  rejected_.table.lend(content.rejected);
  content.reasons = rejected_.verdicts;
  content.notes = notes_;
  writer.send(seal, content, context_.now);
  saved_.table.take_back(content.saved);
  rejected_.table.take_back(content.rejected);
}

void Draft::report(GroupId group) {
  Scratch& scratch = context_.scratch;
  Records& records = scratch.content.saved;
  for (Part* part : {&saved_, &rejected_, &repeats_}) {
    if (part->table.size() == 0) continue;
    if (part == &saved_) scratch.all_saved.resize(part->table.size(), Verdict::saved);
    part->table.list_tickets(scratch.tickets);
    part->table.lend(records);
    context_.report({records, part == &saved_ ? scratch.all_saved : part->verdicts, scratch.tickets,
                     group, seal_before_, part == &repeats_});
    part->table.take_back(records);
  }
}

std::optional<Judged> Draft::match(Link& link, const Key& key) const {
  const Part& part = link.rejected ? rejected_ : saved_;
  const std::size_t at = std::exchange(link, {}).run;
  if (at >= part.table.runs().size()) return std::nullopt;
  const RunTable::Run& run = part.table.runs()[at];
  const std::uint32_t nth = raw(key.sensor) - raw(run.key.sensor);
  if (nth >= run.count) return std::nullopt;
  const std::size_t row = run.first_row + nth;
  if (part.table.key(run, nth) == key) {
    return Judged{part.table.record(run, nth),
                  &part == &saved_ ? Verdict::saved : part.verdicts[row], number_};
  }
  link = part.earlier[row];
  return std::nullopt;
}

void Draft::unpack(std::vector<Held>& offers) const {
  for (const Part* part : {&saved_, &rejected_, &repeats_}) {
    for (const RunTable::Run& run : part->table.runs()) {
      for (std::uint32_t nth = 0; nth < run.count; ++nth) {
        offers.emplace_back(part->table.offer(run, nth), part->table.record(run, nth).stamp.instant,
                            since_);
      }
    }
  }
}

Drafts::Drafts(Context& context) : context_(context), open_(std::make_unique<Draft>(context)) {}

void Drafts::restart(Instant floor) {
  sent_.clear();
  acked_ = unacked_bytes_ = 0;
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
  if (link.run == Link::nowhere || back > sent_.size()) return nullptr;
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

std::vector<Held> Drafts::unpack_unacked() const {
  std::vector<Held> offers;
  for (std::size_t i = acked_; i < sent_.size(); ++i) sent_[i]->unpack(offers);
  open_->unpack(offers);
  return offers;
}

Uptime Drafts::oldest() const {
  Uptime oldest = never;
  for (std::size_t i = acked_; i <= sent_.size(); ++i) {
    const Draft& draft = i < sent_.size() ? *sent_[i] : *open_;
    if (draft.offers() > 0) oldest = std::min(oldest, draft.since());
  }
  return oldest;
}

}  // namespace freezeframe::gateway
