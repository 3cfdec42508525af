// How an outbox's batches go to the spool, leave memory, and come back.
#include "base/check.h"
#include "gateway/outbox/outbox.h"
#include "gateway/records/saved_verdicts.h"
#include "gateway/spool/spool.h"

namespace freezeframe::gateway {
namespace {

// An outbox is long once it takes this share of the buffer, or has waited this long. Until then its
// acks may only be slow, and reading batches back would be wasted work.
constexpr std::size_t long_share = 32;
constexpr Duration long_wait = 15 * Spool::patience;

// In windows: as much as a replica that has lost batches is sent at a time.
constexpr std::size_t windows_read_ahead = 8;

// Straight from the batch, since putting them back in a draft would cost as much again.
void report_saved(Context& context, GroupId group, const StoredEntry& entry, Instant seal) {
  const Result<BatchView> view = BatchView::of_body(entry.stored.batch);
  CHECK(view.has_value(), "a batch that passed its checksum decodes");
  thread_local std::vector<std::uint64_t> tickets;
  list_tickets(entry.stored, tickets);
  if (!tickets.empty()) gateway::report_saved(context, group, seal, *view, tickets);
}

}  // namespace

std::size_t Outbox::Cut::spooled_bytes() const {
  std::size_t sum = 0;
  for (const Spooled& each : spooled) sum += each.parcel.extent->size;
  return sum;
}

// A later run orders the spool's entries by these dates. A record that has waited must not take its
// batch, or the lines that are packed with it, ahead of an earlier batch. So the batches that are
// due, and all before them, are dated just after the last review.
void Outbox::put_dates_in_order(Uptime arrived_by) {
  bool is_due = false;
  Uptime next = spooled_through_ + Duration(cut_.size() + 2);
  const auto date = [&](Draft& draft) {
    const Uptime own = draft.arrival().unspooled;
    if (own == never || draft.offers() == 0) return;
    is_due = is_due || own <= arrived_by;
    if (!is_due) return;
    next = std::min(own, next - 1ns);
    draft.include({.unspooled = next});
  };
  date(*open_);
  for (std::size_t nth = cut_.size(); nth > acked_ + shelved_; --nth) date(*cut_[nth - 1].draft);
  spooled_through_ = std::max(spooled_through_, arrived_by);
}

// A rewriting dates each batch by its oldest record, but not before the batch that it follows, nor
// after what the next review will write. Entries of one date stay in the order of their file.
Uptime Outbox::spool(Uptime arrived_by) {
  put_dates_in_order(arrived_by);
  Spool& disk = *context_.spool;
  Uptime date = long_ago;
  for (std::size_t nth = acked_; disk.rewriting() && nth < acked_ + shelved_; ++nth)
    date = std::clamp(cut_[nth].spooled_as + 1ns, date, arrived_by);
  const auto is_due = [&](const Draft& draft) {
    if (!disk.rewriting() || draft.offers() == 0) return disk.lacks(draft.arrival(), arrived_by);
    date = std::clamp(draft.arrival().earliest, date, arrived_by);
    return true;
  };
  // A full share refuses all that follow too, and trying each would hold up the other groups.
  bool refused = false;
  for (std::size_t nth = acked_ + shelved_; nth < cut_.size(); ++nth) {
    if (is_due(*cut_[nth].draft) && !refused && !disk.puts_off()) refused = !spool(cut_[nth], date);
  }
  if (!is_due(*open_)) return date;
  if (disk.rewriting()) open_spooled_ = 0;
  const auto write = [&](RunTable* table) {
    return table->size() == 0 || disk.write(group_, open_->label_of(*table), *table, {}, date);
  };
  if (open_->offers() > open_spooled_ && !std::ranges::all_of(open_->tables(), write)) return date;
  open_spooled_ = open_->offers();
  open_->on_spooled();
  return date;
}

// The body goes with the saved records. The few others are kept beside it, with their own flags.
bool Outbox::spool(Cut& cut, Uptime rewritten_as) {
  Draft& draft = *cut.draft;
  if (context_.spool->rewriting()) cut.spooled.clear();
  const std::size_t first = cut.spooled.empty() ? 0 : cut.spooled.back().part + 1;
  for (std::size_t part = first; part < Draft::parts && draft.offers() > 0; ++part) {
    RunTable& table = *draft.tables().at(part);
    const SharedBytes body = part == 0 && shelves_ ? cut.body : SharedBytes();
    if (table.size() == 0 && body.empty()) continue;
    Parcel parcel = draft.label_of(table);
    parcel.drained = cut.seal_before;
    parcel.extent = context_.spool->write(group_, parcel, table, body, rewritten_as);
    if (!parcel.extent) return false;
    cut.spooled_as = context_.spool->rewriting() ? rewritten_as : parcel.arrival.unspooled;
    parcel.arrival.unspooled = never;
    cut.spooled.push_back({part, std::move(parcel)});
  }
  draft.on_spooled();
  return true;
}

void Outbox::shelve(StreamWriter& writer) {
  for (std::size_t nth = acked_ + shelved_; nth < cut_.size(); ++nth, ++shelved_) {
    Cut& cut = cut_[nth];
    std::size_t written = 0;
    for (const Spooled& each : cut.spooled) {
      if (!is_written(*each.parcel.extent)) return;
      written += each.parcel.count;
    }
    if (written < cut.draft->offers()) return;
    for (Spooled& each : cut.spooled) each.verdicts = *cut.draft->verdicts().at(each.part);
    give_back(std::move(cut.draft));
    set_bytes(cut, 0);
    cut.body = {};
    cut.is_back = cut.spooled.empty();  // It has only a seal, and perhaps notes.
    if (cut.is_back) continue;
    RARE_PATH("gateway: a batch is shelved");
    writer.drop_body(number_of(nth));
  }
}

// Gives where those end that are wanted. Nothing if one is unreadable.
std::optional<std::size_t> Outbox::read_back(std::size_t first, std::size_t bytes,
                                             StreamWriter& writer) {
  // Each counts for this much at least, so that a turn looks at a few hundred at most.
  const std::size_t least_bytes = window_bytes_of(context_) / 32 + 1;
  std::size_t nth = first;
  for (std::size_t wanted = 0; nth < acked_ + shelved_ && wanted <= bytes; ++nth) {
    Cut& cut = cut_[nth];
    wanted += std::max(cut.spooled_bytes(), least_bytes);
    if (cut.is_back) continue;
    bool fetched = true;
    for (Spooled& each : cut.spooled) {
      if (!context_.spool->fetch(each.parcel)) {
        fetched = false;
      } else if (Spool::entry_of(each.parcel) == nullptr) {
        return std::nullopt;
      }
    }
    if (!fetched) continue;
    cut.is_back = true;
    set_bytes(cut, cut.spooled_bytes());
    writer.give_back_body(number_of(nth),
                          Spool::entry_of(cut.spooled.front().parcel)->stored.batch);
  }
  return nth;
}

// Two places are read ahead: the oldest, to be reported or sent again; and the next to be sent for
// the first time. They are far apart if the group is silent, and then the oldest are of no use.
bool Outbox::tend(StreamWriter& writer) {
  const std::uint64_t released = writer.window().released();
  const std::uint64_t released_before = std::exchange(released_seen_, released);
  if (context_.spool == nullptr || unacked_batches() == 0) return true;
  if (shelved_ > 0 || !context_.has_memory_to_spare || waited() >= long_wait ||
      bytes_ >= context_.setup.options.buffer_bytes / long_share) {
    shelve(writer);
  }
  if (shelved_ == 0) return true;
  const std::size_t window = context_.has_memory_to_spare ? window_bytes_of(context_) : 0;
  const bool silent = writer.is_deaf(context_.now.steady) && writer.acked() < number_of(acked_);
  const auto oldest_end = silent ? acked_ : read_back(acked_, windows_read_ahead * window, writer);
  if (!oldest_end) return false;
  const auto after = [&](std::uint64_t count) {
    return std::max(count + 1, number_of(*oldest_end)) - number_of(0);
  };
  for (std::size_t nth = after(released_before); nth < after(released); ++nth) {
    Cut& cut = cut_[nth];
    if (!cut.is_back || cut.spooled.empty()) continue;
    for (Spooled& each : cut.spooled) each.parcel.read.reset();
    cut.is_back = false;
    set_bytes(cut, 0);
    writer.drop_body(number_of(nth));
  }
  return read_back(released + 1 - number_of(0), window, writer).has_value();
}

void Outbox::unshelve(Cut& cut, std::uint64_t number) {
  --shelved_;
  cut.is_back = false;
  cut.draft = new_draft(number, cut.seal_before);
  for (Spooled& each : std::exchange(cut.spooled, {})) {
    RARE_PATH("gateway: a shelved batch is reported");
    if (each.part == 0) {
      report_saved(context_, group_, *Spool::entry_of(each.parcel), cut.seal_before);
      continue;
    }
    const std::size_t count = each.parcel.count;
    const bool read = context_.spool->read(each.parcel);
    CHECK(read && each.parcel.count == count, "a batch that passed its checksum decodes whole");
    std::swap(*cut.draft->tables().at(each.part), *each.parcel.records);
    *cut.draft->verdicts().at(each.part) = std::move(each.verdicts);
    cut.draft->include(each.parcel.arrival);
    context_.give_back(std::move(each.parcel.records));
  }
}

}  // namespace freezeframe::gateway
