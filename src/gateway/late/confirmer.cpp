#include "gateway/late/confirmer.h"

#include "base/check.h"

namespace freezeframe::gateway {
namespace {

// The answer holds the records, and must fit a message.
constexpr std::size_t lookup_bytes_max = 4 * Parcel::bytes_max;

// A look-up that is not full follows the last by this long.
constexpr Duration small_confirmation_every = 10ms;

struct Told {
  void add(const Record& record, Verdict verdict, std::uint64_t ticket) {
    records.push_back(record);
    verdicts.push_back(verdict);
    tickets.push_back(ticket);
  }

  Records records;
  std::vector<Verdict> verdicts;
  std::vector<std::uint64_t> tickets;
};

}  // namespace

// L5. Only a side stream can log a sensor that a script holds, and one that opens later looks the
// key up first. So it waits for no frontier.
bool Confirmer::awaits_only_sides() const {
  return !context_.policy.has_side_streams && group_.rejections.may_be_overtaken();
}

// One of a pair whose input has ended seals no more, so no revision might ever be final. Nor may a
// script that its late records have filled.
bool Confirmer::awaits_revision() const {
  if (context_.policy.has_callers && !context_.has_memory_to_spare) return false;
  return group_.rejections.may_be_overtaken() &&
         (!context_.input_ended || !context_.policy.shares_slot);
}

void Confirmer::start_lookup() {
  Lookup::Scope scope{.paced = true};
  std::vector<Key> keys;
  const std::deque<PendingRejections::Part>& parts = group_.rejections.parts();
  std::size_t bytes = 0;
  for (asked_ = 0; asked_ < parts.size() && bytes < lookup_bytes_max; ++asked_) {
    const RunTable& records = *parts[asked_].parcel.records;
    records.for_each(
        [&](const Offer& offer, Instant, std::uint32_t) { keys.push_back(offer.key); });
    bytes += records.bytes();
    if (awaits_revision()) scope.revision = std::max(scope.revision, parts[asked_].revision);
    if (awaits_only_sides()) scope.sides_past = std::max(scope.sides_past, parts[asked_].revision);
  }
  lookup_.ask(std::move(keys), scope);
  ask_at_ = asked_ < parts.size() ? long_ago : context_.now.steady + small_confirmation_every;
}

Uptime Confirmer::on_turn() {
  if (!lookup_.idle() && !lookup_.answered() && !awaits_revision() &&
      lookup_.scope().revision != beginning_of_time) {
    lookup_.end();
  }
  if (lookup_.idle() && !group_.rejections.empty()) {
    if (context_.now.steady < ask_at_) return ask_at_;
    start_lookup();
  }
  return lookup_.on_turn();
}

// An entry that is not found has expired already, and then this gateway's own word is all there is.
std::size_t Confirmer::step() {
  if (!lookup_.answered()) return 0;
  PendingRejections::Part part = group_.rejections.pop_front();
  Told own;
  Told repeats;
  std::size_t row = 0;
  part.parcel.records->for_each([&](Offer offer, Instant base, std::uint32_t) {
    Record record = part.parcel.records->record(row);
    const Verdict given = part.verdicts[row++];
    Verdict verdict = given;
    if (lookup_.gives_way(offer, base, part.parcel.arrival))
      return context_.reroute(Held(offer, base, part.parcel.arrival));
    if (const std::optional<Judged> first = lookup_.first_of(offer.key)) {
      verdict = is_retry_of(offer, first->record) ? first->verdict : Verdict::conflict;
      record.stamp = first->record.stamp;
    }
    if (verdict != given) RARE_PATH("gateway: another gateway's entry stands");
    (part.repeats || verdict != given ? repeats : own).add(record, verdict, offer.ticket);
  });
  context_.give_back(std::move(part.parcel.records));
  if (--asked_ == 0) lookup_.end();
  for (Told* told : {&own, &repeats}) {
    if (told->verdicts.empty()) continue;
    drop_own_flags(told->records);
    context_.report(
        {told->records, told->verdicts, told->tickets, group_.id, part.seal, told == &repeats});
  }
  return row;
}

void Confirmer::give_back() {
  lookup_.end();
  while (!group_.rejections.empty()) group_.late.push_back(group_.rejections.pop_front().parcel);
}

}  // namespace freezeframe::gateway
