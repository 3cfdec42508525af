#include "history/sections.h"

#include <boost/range/iterator_range.hpp>

#include "base/check.h"
#include "history/timing.h"

namespace freezeframe::storage {
namespace {

// A trickle of rejections has a few in each batch, and each batch is a read of its own.
constexpr std::size_t rejecting_batches_max = 64;

bool overlap(TimeSpan a, TimeSpan b) { return a.least <= b.greatest && b.least <= a.greatest; }

// The batches after the first `count`, up to number `last`.
auto batches_between(const BatchIndex::StreamState& state, std::uint64_t count,
                     std::uint64_t last) {
  const auto place_of = [&](std::uint64_t number) {
    const std::uint64_t above_base = number - std::min(number, state.base.count);
    return state.batches.begin() +
           static_cast<std::ptrdiff_t>(std::min<std::uint64_t>(above_base, state.batches.size()));
  };
  return boost::make_iterator_range(place_of(std::min(count, last)), place_of(last));
}

auto delivered_after(const BatchIndex::StreamState& state, std::uint64_t count) {
  return batches_between(state, count, state.delivered);
}

void drop_through(std::uint64_t count, bool rejected, SectionList& sections) {
  std::erase_if(sections, [&](const auto& each) { return each->members().back().number <= count; });
  if (sections.empty() || sections.front()->members().front().number > count) return;
  std::vector<Section::Member> rest = sections.front()->members();
  std::erase_if(rest, [&](const Section::Member& member) { return member.number <= count; });
  sections.front() =
      std::make_shared<const Section>(sections.front()->stream(), rejected, std::move(rest));
}

}  // namespace

Section::Section(StreamId stream, bool rejected, std::vector<Member> members)
    : stream_(stream), rejected_(rejected), members_(std::move(members)) {
  for (const Member& member : members_) times_.cover(member.times);
}

Result<const BatchContent*> Section::read(const Member& member, BatchReader& reader) const {
  return reader.read({.stream = stream_, .number = member.number, .place = member.place});
}

Result<std::shared_ptr<const BatchView>> Section::view(const Member& member,
                                                       BatchReader& reader) const {
  return reader.view({.stream = stream_, .number = member.number, .place = member.place});
}

// No lock is held meanwhile: a look-up that is kept off the cores must not hold up a read.
Result<std::shared_ptr<const Outline>> Section::outline(BatchReader& reader) const {
  if (const std::lock_guard lock(mutex_); outline_) return outline_;
  if (!reader.may_block()) return would_block();
  OutlineBuilder builder;
  for (const Member& member : members_) {
    const std::shared_ptr<const BatchView> batch = TRY(view(member, reader));
    if (!rejected_) {
      batch->for_each_streak({}, [&](const Streak& streak) { builder.add_keys(streak); });
      continue;
    }
    const BatchContent& content = batch->rest();
    builder.add_keys(content.rejected);
    for (std::size_t row = 0; row < content.rejected.size(); ++row) {
      if (!is_shown(content.reasons[row], content.rejected.stamp[row])) continue;
      builder.add_time(content.rejected.sensor[row], content.rejected.stamp[row]);
    }
  }
  const auto made = std::make_shared<const Outline>(builder.finish());
  const std::lock_guard lock(mutex_);
  return outline_ = made;
}

std::shared_ptr<const FirstEntries> Section::first_entries() const {
  const std::lock_guard lock(mutex_);
  return first_entries_.lock();
}

void Section::note_first_entries(const std::shared_ptr<const FirstEntries>& entries) const {
  const std::lock_guard lock(mutex_);
  first_entries_ = entries;
}

std::shared_ptr<const Bounds> Section::known_bounds() const {
  const std::lock_guard lock(mutex_);
  return bounds_.lock();
}

Result<std::shared_ptr<const Bounds>> Section::read_bounds() const {
  CHECK(!rejected_, "only saved records have bounds");
  BatchReader reader;
  BoundsBuilder builder;
  for (const Member& member : members_) builder.add(TRY(read(member, reader))->saved);
  auto made = std::make_shared<const Bounds>(builder.finish());
  const std::lock_guard lock(mutex_);
  bounds_ = made;
  return made;
}

SectionList undelivered_rejections(const BatchIndex& index) {
  SectionList found;
  for (const auto& [stream, state] : index.streams()) {
    std::vector<Section::Member> members;
    for (const BatchRef& batch : batches_between(state, state.delivered, state.held.count)) {
      if (batch.rejected == TimeSpan()) continue;
      members.push_back({batch.number, batch.reach, batch.rejected, batch.place});
    }
    if (members.empty()) continue;
    found.push_back(std::make_shared<const Section>(stream, true, std::move(members)));
  }
  return found;
}

void Sections::follow(const BatchIndex& index, std::size_t bytes) {
  for (const auto& [stream, state] : index.streams()) {
    if (state.batches.empty()) continue;
    OfStream& own = streams_[stream];
    if (own.rejected_through != state.delivered) {
      const auto fresh = delivered_after(state, own.rejected_through);
      own.grew_at = newest_ = fresh.empty() ? newest_ : std::max(newest_, fresh.back().reach);
      follow_rejected(state, bytes, own);
      // As much again is left, so that a fresh cause is found with no worker.
      follow_saved(state, bytes, 2 * bytes, own);
    }
  }
  // Or each look-up would read the last batches of every stream that has ended.
  for (auto& [stream, own] : streams_) {
    if (own.saved_through != own.rejected_through && own.grew_at + timing::ended_after < newest_) {
      follow_saved(index[stream], bytes, 0, own);
    }
  }
}

// Makes sections for as long as at least `least` bytes are in none.
void Sections::follow_saved(const BatchIndex::StreamState& state, std::size_t bytes,
                            std::size_t least, OfStream& own) {
  for (;;) {
    const auto waiting = delivered_after(state, own.saved_through);
    if (waiting.empty() || waiting.back().weight_before - waiting.front().weight_before < least)
      return;
    std::vector<Section::Member> members;
    for (const BatchRef& batch : waiting) {
      if (batch.weight_before - waiting.front().weight_before >= bytes) break;
      if (batch.saved > 0)
        members.push_back({batch.number, batch.reach, batch.stamps, batch.place});
      own.saved_through = batch.number;
    }
    if (members.empty()) continue;
    own.saved.push_back(
        std::make_shared<const Section>(waiting.front().stream, false, std::move(members)));
  }
}

void Sections::follow_rejected(const BatchIndex::StreamState& state, std::size_t bytes,
                               OfStream& own) {
  for (const BatchRef& batch : delivered_after(state, own.rejected_through)) {
    if (batch.rejected == TimeSpan()) continue;
    own.open.push_back({batch.number, batch.reach, batch.rejected, batch.place});
    own.open_bytes += batch.weight();
    own.of_open.reset();
    if (own.open_bytes < bytes && own.open.size() < rejecting_batches_max) continue;
    own.rejected.push_back(
        std::make_shared<const Section>(batch.stream, true, std::exchange(own.open, {})));
    own.open_bytes = 0;
  }
  own.rejected_through = state.delivered;
}

void Sections::drop_missing(const BatchIndex& index) {
  std::erase_if(streams_, [&](const auto& each) { return index[each.first].batches.empty(); });
  for (auto& [stream, own] : streams_) {
    const std::uint64_t count = index[stream].base.count;
    drop_through(count, false, own.saved);
    drop_through(count, true, own.rejected);
    if (std::erase_if(own.open, [&](const auto& member) { return member.number <= count; }) > 0) {
      own.of_open.reset();
    }
  }
}

SectionList Sections::saved(const BatchIndex& index, TimeSpan span,
                            std::vector<BatchRef>& newest) const {
  SectionList found;
  for (const auto& [stream, own] : streams_) {
    std::ranges::copy_if(own.saved, std::back_inserter(found),
                         [&](const auto& section) { return overlap(section->times(), span); });
    std::ranges::copy_if(
        delivered_after(index[stream], own.saved_through), std::back_inserter(newest),
        [&](const BatchRef& batch) { return batch.saved > 0 && overlap(batch.stamps, span); });
  }
  return found;
}

SectionList Sections::rejected() {
  SectionList found;
  for (auto& [stream, own] : streams_) {
    found.insert(found.end(), own.rejected.begin(), own.rejected.end());
    if (own.open.empty()) continue;
    if (!own.of_open) own.of_open = std::make_shared<const Section>(stream, true, own.open);
    found.push_back(own.of_open);
  }
  return found;
}

}  // namespace freezeframe::storage
