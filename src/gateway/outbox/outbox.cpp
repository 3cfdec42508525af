#include "gateway/outbox/outbox.h"

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

// Further back than this, a replica finds a key sooner.
constexpr int search_steps_max = 64;

// A later repeat is a source's replay, whose keys are looked up many at a time.
constexpr Duration trail_max = 250ms;
constexpr Duration trail_remembered = 60s;

constexpr std::size_t acked_kept_max = 48;
constexpr std::size_t spare_drafts_max = 4;

}  // namespace

Outbox::Outbox(Context& context, GroupId group, bool shelves)
    : context_(context),
      group_(group),
      shelves_(shelves),
      open_(std::make_unique<Draft>(context)) {}

void Outbox::restart(Instant floor) {
  cut_.clear();
  oldest_.clear();
  acked_ = shelved_ = released_seen_ = bytes_ = open_spooled_ = 0;
  open_->start(1, floor);
}

std::unique_ptr<Draft> Outbox::new_draft(std::uint64_t number, Instant seal_before) {
  if (spare_.empty()) spare_.push_back(std::make_unique<Draft>(context_));
  std::unique_ptr<Draft> draft = std::move(spare_.back());
  spare_.pop_back();
  draft->start(number, seal_before);
  return draft;
}

void Outbox::give_back(std::unique_ptr<Draft> draft) {
  if (spare_.size() < spare_drafts_max) spare_.push_back(std::move(draft));
}

void Outbox::cut(StreamWriter& writer, Instant seal, Duration age) {
  open_->send(writer, seal, age);
  const std::uint64_t number = open_->number();
  CHECK(!shelves_ || number == writer.sent().count, "a draft has its batch's number");
  if (open_->offers() > 0) {
    const Uptime earliest = open_->arrival().earliest;
    while (!oldest_.empty() && oldest_.back().second >= earliest) oldest_.pop_back();
    oldest_.emplace_back(number, earliest);
  }
  Cut& cut = cut_.emplace_back(Cut{.body = writer.unacked().back().body,
                                   .seal_before = open_->seal_before(),
                                   .at = context_.now.steady});
  set_bytes(cut, open_->bytes());
  cut.draft = std::exchange(open_, new_draft(number + 1, seal));
  open_spooled_ = 0;
}

Draft& Outbox::ack() {
  CHECK(acked_ < cut_.size() && can_ack(), "an ack for a batch that is not at hand");
  Cut& cut = cut_[acked_];
  const std::uint64_t number = number_of(acked_++);
  if (shelved_ > 0) unshelve(cut, number);
  if (!oldest_.empty() && oldest_.front().first == number) oldest_.pop_front();
  set_bytes(cut, 0);
  cut.body = {};
  return *cut.draft;
}

void Outbox::on_repeat(Duration trail) {
  const Uptime now = context_.now.steady;
  if (trail <= trail_max && (trail >= trail_ || now >= trailed_at_ + trail_remembered))
    std::tie(trail_, trailed_at_) = std::tie(trail, now);
}

void Outbox::forget_acked(Uptime sent_before) {
  if (sent_before != never) sent_before = std::min(sent_before, context_.now.steady - trail_);
  for (; acked_ > 0 && (cut_.front().at < sent_before || acked_ > acked_kept_max); --acked_) {
    give_back(std::move(cut_.front().draft));
    cut_.pop_front();
  }
}

const Draft* Outbox::draft_of(Link link) const {
  const auto back = static_cast<std::uint16_t>(open_->number() - link.batch());
  if (link.row() == Link::nowhere || back > cut_.size()) return nullptr;
  return back == 0 ? open_.get() : cut_[cut_.size() - back].draft.get();
}

std::optional<Uptime> Outbox::sent_at(std::uint64_t number) const {
  const std::uint64_t back = open_->number() - number;
  if (back == 0 || back > cut_.size()) return std::nullopt;
  return cut_[cut_.size() - back].at;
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

std::vector<Parcel> Outbox::take_back_unacked(std::uint64_t in_doubt, Origin origin) {
  std::vector<Parcel> parcels;
  const auto add = [&](Parcel parcel, std::size_t part, std::uint64_t number, Instant seal_before) {
    if (parcel.count == 0) return;
    if (number <= in_doubt && part + 1 < Draft::parts) parcel.arrival.origin = origin;
    // Whatever came later was late if it was beneath that seal, so the next may go as far.
    parcel.drained = seal_before;
    parcels.push_back(std::move(parcel));
  };
  const auto add_whole = [&](Draft& draft) {
    for (std::size_t part = 0; part < Draft::parts; ++part) {
      RunTable& table = *draft.tables().at(part);
      if (table.size() == 0) continue;
      Parcel parcel = draft.label_of(table);
      parcel.records = context_.new_table();
      std::swap(*parcel.records, table);
      add(std::move(parcel), part, draft.number(), draft.seal_before());
    }
  };
  for (std::size_t nth = acked_; nth < cut_.size(); ++nth) {
    Cut& cut = cut_[nth];
    if (cut.draft) {
      add_whole(*cut.draft);
      continue;
    }
    RARE_PATH("gateway: a shelved batch is taken back");
    for (Spooled& each : cut.spooled)
      add(std::move(each.parcel), each.part, number_of(nth), cut.seal_before);
  }
  add_whole(*open_);
  if (!parcels.empty()) RARE_PATH("gateway: records are judged again");
  restart(seal());
  return parcels;
}

Uptime Outbox::oldest() const {
  return std::min(oldest_.empty() ? never : oldest_.front().second,
                  open_->offers() > 0 ? open_->arrival().earliest : never);
}

}  // namespace freezeframe::gateway
