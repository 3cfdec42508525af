#include "gateway/draft.h"

#include <algorithm>
#include <map>

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

// Further back than this, a replica finds a key sooner.
constexpr int search_steps_max = 64;

constexpr std::size_t spare_drafts_max = 4;

}  // namespace

Held::Held(const Offer& offer, Instant base_time, Uptime now)
    : key(offer.key),
      time(offer.time),
      base(base_time),
      flags(offer.flags),
      ticket(offer.ticket),
      since(now),
      offered_by(now),
      values(offer.values.begin(), offer.values.end()),
      causes(offer.causes.begin(), offer.causes.end()) {}

void Draft::start(std::uint64_t number, Instant seal_before, Uptime now) {
  for (RowWriter* rows : {&saved_, &rejected_, &repeats_}) rows->start();
  content_.reasons.clear();
  content_.notes.clear();
  repeat_verdicts_.clear();
  causes_.clear();
  number_ = number;
  other_bytes_ = 0;
  seal_before_ = seal_before;
  since_ = now;
}

void Draft::learn_layouts(const std::vector<Layout>& layouts) {
  if (repeated_.layouts.size() == layouts.size()) return;
  for (Records* table : {&content_.saved, &content_.rejected, &repeated_}) {
    const auto known = static_cast<std::ptrdiff_t>(table->layouts.size());
    table->layouts.insert(table->layouts.end(), layouts.begin() + known, layouts.end());
  }
}

void Draft::reject(const Offer& offer, Instant base, Verdict reason, std::uint32_t layout,
                   Link& latest) {
  other_bytes_ -= rejected_.bytes();
  rejected_.add(offer, offer.flags, {base}, layout,
                std::exchange(latest, link_to(rejected_.size(), true)));
  other_bytes_ += rejected_.bytes();
  content_.reasons.push_back(reason);
}

void Draft::repeat(const Offer& offer, Stamp stamp, Verdict verdict, std::uint32_t layout) {
  other_bytes_ -= repeats_.bytes();
  repeats_.add(offer, offer.flags, stamp, layout, {});
  other_bytes_ += repeats_.bytes();
  repeat_verdicts_.push_back(verdict);
}

void Draft::keep_causes(const Key& key, std::span<const Token> causes) {
  for (const Token& cause : causes) causes_.emplace_back(key, cause);
  other_bytes_ += causes.size() * sizeof causes_[0];
}

const BatchContent& Draft::close(Uptime now) {
  closed_at_ = now;
  for (RowWriter* rows : {&saved_, &rejected_, &repeats_}) rows->close();
  return content_;
}

std::optional<Judged> Draft::match(Link& link, const Key& key) const {
  const RowWriter& rows = link.rejected ? rejected_ : saved_;
  // Batch numbers wrap in a link, so one that is 50 days old may point anywhere.
  const bool inside = link.row < rows.size();
  if (inside && rows.seq(link.row) == key.seq && rows[link.row].key == key) {
    return Judged{rows[link.row], link.rejected ? content_.reasons[link.row] : Verdict::saved};
  }
  link = inside ? rows.earlier(link.row) : Link{};
  return std::nullopt;
}

void Draft::report(GroupId group, const std::function<void(const Verdicts&)>& listener) {
  if (saved_.size() > 0) {
    all_saved_.resize(saved_.size(), Verdict::saved);
    listener({content_.saved, all_saved_, saved_.tickets(), group, seal_before_});
  }
  if (rejected_.size() > 0) {
    listener({content_.rejected, content_.reasons, rejected_.tickets(), group, seal_before_});
  }
  if (repeats_.size() > 0) {
    listener({repeated_, repeat_verdicts_, repeats_.tickets(), group, seal_before_, true});
  }
}

std::vector<Held> Draft::unpack() const {
  std::map<Key, std::vector<Token>> causes;
  for (const auto& [key, cause] : causes_) causes[key].push_back(cause);
  std::vector<Held> offers;
  for (const RowWriter* rows : {&saved_, &rejected_, &repeats_}) {
    for (std::size_t row = 0; row < rows->size(); ++row) {
      const Record record = (*rows)[row];
      Offer offer{record.key, record.time, record.flags, record.values, {}, rows->tickets()[row]};
      if (const auto found = causes.find(record.key); found != causes.end()) {
        offer.causes = found->second;
      }
      offers.emplace_back(offer, record.stamp.instant, since_);
    }
  }
  return offers;
}

Drafts::Drafts() : open_(std::make_unique<Draft>()) {}

void Drafts::restart(Instant floor, const std::vector<Layout>& layouts, Uptime now) {
  sent_.clear();
  acked_ = unacked_bytes_ = 0;
  open_->start(1, floor, now);
  open_->learn_layouts(layouts);
}

void Drafts::cut(Instant seal, const std::vector<Layout>& layouts, Uptime now) {
  unacked_bytes_ += open_->bytes();
  sent_.push_back(std::move(open_));
  if (spare_.empty()) spare_.push_back(std::make_unique<Draft>());
  open_ = std::move(spare_.back());
  spare_.pop_back();
  open_->start(sent_.back()->number() + 1, seal, now);
  open_->learn_layouts(layouts);
}

Draft& Drafts::ack() {
  CHECK(acked_ < sent_.size(), "an ack for a batch that was not sent");
  Draft& draft = *sent_[acked_++];
  unacked_bytes_ -= draft.bytes();
  return draft;
}

void Drafts::forget_acked(std::size_t keep) {
  for (; acked_ > keep; --acked_) {
    if (spare_.size() < spare_drafts_max) spare_.push_back(std::move(sent_.front()));
    sent_.pop_front();
  }
}

const Draft* Drafts::draft_of(Link link) const {
  const std::uint32_t back = static_cast<std::uint32_t>(open_->number()) - link.batch;
  if (!link.valid || back > sent_.size()) return nullptr;
  return back == 0 ? open_.get() : sent_[sent_.size() - back].get();
}

std::optional<Uptime> Drafts::sent_at(std::uint64_t number) const {
  const std::uint64_t back = open_->number() - number;
  if (back == 0 || back > sent_.size()) return std::nullopt;
  return sent_[sent_.size() - back]->closed_at();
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
  for (std::size_t i = acked_; i <= sent_.size(); ++i) {
    std::ranges::move((i < sent_.size() ? sent_[i] : open_)->unpack(), std::back_inserter(offers));
  }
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
