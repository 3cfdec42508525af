#include "history/sensor_tails.h"

#include "base/vectorised.h"
#include "history/in_step.h"
#include "history/latest.h"
#include "wire/key_runs.h"

namespace freezeframe::storage {
namespace {

constexpr std::size_t prefetch_ahead = 12;

template <class Item>
const Item* find(const std::vector<Item>& items, SensorId sensor) {
  const std::size_t place = place_of(items, sensor, 0, &Item::sensor);
  return place < items.size() && items[place].sensor == sensor ? &items[place] : nullptr;
}

template <class Item>
Item& find_or_add(std::vector<Item>& items, SensorId sensor, std::size_t& guess) {
  const std::size_t place = place_of(items, sensor, guess, &Item::sensor);
  if (place == items.size() || items[place].sensor != sensor) {
    items.insert(items.begin() + place, Item{sensor});
  }
  guess = place + 1;
  return items[place];
}

VECTORISED void add_keys(std::vector<SensorTails::Keys>& all, const Records& records, bool saved) {
  std::size_t guess = 0;
  for (std::size_t row = 0; row < records.size(); ++row) {
    // Sensors with phases of their own come in no order, and thousands do not fit the cache.
    if (row + prefetch_ahead < records.size() && !all.empty()) {
      const std::size_t likely = raw(records.sensor[row + prefetch_ahead]) - raw(all[0].sensor);
      if (likely < all.size()) __builtin_prefetch(&all[likely], 1);
    }
    const std::uint32_t session = records.session[row];
    const std::uint64_t seq = records.seq[row];
    if (!saved && is_amendment({records.sensor[row], session, seq})) continue;
    SensorTails::Keys& keys = find_or_add(all, records.sensor[row], guess);
    if (std::tie(session, seq) > std::tie(keys.last_session, keys.last_seq)) {
      keys.last_session = session;
      keys.last_seq = seq;
    }
    if (saved && records.rank(row) > std::tie(keys.stamp, keys.logical, keys.session, keys.seq)) {
      keys.stamp = records.stamp[row];
      keys.logical = records.logical[row];
      keys.session = session;
      keys.seq = seq;
      keys.time = records.time[row];
      keys.flags = records.flags[row];
    }
  }
}

void add_notes(std::vector<SensorTails::Notes>& all, const std::vector<SensorNote>& added,
               Instant seal) {
  std::size_t guess = 0;
  for (const SensorNote& note : added) {
    SensorTails::Notes& notes = find_or_add(all, note.sensor, guess);
    if (note.move && (!notes.move || note.move->after >= notes.move->after)) notes.move = note.move;
    if (note.clock && seal >= notes.clock_seal) {
      notes.clock = note.clock;
      notes.clock_seal = seal;
    }
  }
}

}  // namespace

std::uint64_t SensorTails::count(StreamId stream) const {
  const auto found = std::ranges::find(progress, stream, &Progress::stream);
  return found == progress.end() ? 0 : found->count;
}

Result<> SensorTails::add(const std::vector<BatchRef>& batches, BatchReader& reader) {
  for (const BatchRef& batch : batches) {
    if (const Records* round = last_round_of(batch)) {
      add_keys(keys, *round, true);
    } else {
      const BatchContent& content = *TRY(reader.read(batch));
      add_keys(keys, content.saved, true);
      add_keys(keys, content.rejected, false);
      add_notes(notes, content.notes, batch.seal);
    }
    const auto found = std::ranges::find(progress, batch.stream, &Progress::stream);
    (found == progress.end() ? progress.emplace_back() : *found) = {batch.stream, batch.number};
  }
  return {};
}

std::optional<SensorTail> SensorTails::tail(SensorId sensor) const {
  const Keys* known = find(keys, sensor);
  const Notes* noted = find(notes, sensor);
  if (known == nullptr && noted == nullptr) return {};
  SensorTail tail{sensor};
  if (known != nullptr) {
    tail.last_key = Key{sensor, known->last_session, known->last_seq};
    if (known->stamp != beginning_of_time) {
      tail.latest = {{sensor, known->session, known->seq},
                     {known->stamp, known->logical},
                     known->time,
                     known->flags};
    }
  }
  if (noted != nullptr) {
    tail.move = noted->move;
    tail.clock = noted->clock;
  }
  return tail;
}

}  // namespace freezeframe::storage
