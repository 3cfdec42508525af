#include "history/keys/sensor_tails.h"

#include "base/flattened.h"
#include "history/reading/latest.h"
#include "wire/amendment_keys.h"
#include "wire/key_runs.h"
#include "wire/streak_ends.h"

namespace freezeframe::storage {
namespace {

constexpr std::size_t cached_sensors_max = 2048;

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

void add_key(SensorTails::Keys& keys, const Key& key) {
  if (key.session == 0 && keys.last_session > 0) {
    keys.last_of_session_0 = std::max(keys.last_of_session_0, key.seq);
  } else if (key.session > 0 && keys.last_session == 0) {
    keys.last_of_session_0 = keys.last_seq;
  }
  if (std::tie(key.session, key.seq) > std::tie(keys.last_session, keys.last_seq)) {
    keys.last_session = key.session;
    keys.last_seq = key.seq;
  }
}

// Of a saved record and its sensor's latest, keeps the earlier if the later does not stand for it.
void add_count(SensorTails& tails, SensorTails::Keys& keys, const Count& added, bool is_latest,
               Instant horizon) {
  const Key latest{keys.sensor, keys.session, keys.seq};
  if (keys.stamp == beginning_of_time) {
    keys.count_began = added.first;
    return;
  }
  const bool one_count = is_of_one_count(added.greatest, latest);
  // An automatic key that is stamped before the latest may be above a key that is stamped between.
  const bool in_order =
      is_latest ? added.greatest > latest : added.greatest <= latest && !is_automatic(latest);
  if (!one_count || !in_order) [[unlikely]] {
    std::size_t guess = 0;
    find_or_add(tails.others, keys.sensor, guess).add(is_latest ? keys.count() : added, horizon);
  }
  if (one_count) keys.count_began = std::min(keys.count_began, added.first);
  if (!one_count && is_latest) keys.count_began = added.first;
}

void set_latest(SensorTails::Keys& keys, const Record& record) {
  keys.stamp = record.stamp.instant;
  keys.logical = record.stamp.logical;
  keys.session = record.key.session;
  keys.seq = record.key.seq;
  keys.time = record.time;
  keys.flags = record.flags;
}

// Ends each count just before its first key in `left_out`, which is sorted. Automatic keys promise
// no order, so their greatest stays.
void end_counts(Counts& counts, SensorId sensor, Instant at, const std::vector<Key>& left_out) {
  std::vector<Count> kept;
  for (Count count : counts.kept) {
    if (count.first > at) continue;
    count.last = std::min(count.last, Stamp{at});
    const auto first = std::ranges::lower_bound(left_out, Key{sensor, count.greatest.session});
    if (first != left_out.end() && first->sensor == sensor && !is_automatic(*first) &&
        is_of_one_count(*first, count.greatest)) {
      if (first->seq == 0) continue;
      count.greatest.seq = std::min(count.greatest.seq, first->seq - 1);
    }
    kept.push_back(count);
  }
  counts.kept = std::move(kept);
}

// Most streaks do, and then `add_streak` would only note their last record.
bool carries_on_its_count(const SensorTails::Keys& keys, const Key& first, Instant stamp) {
  return stamp > keys.stamp && keys.stamp != beginning_of_time && first.session == keys.session &&
         first.seq > keys.seq && may_share_a_streak(first.seq, keys.seq) &&
         stamp >= keys.count_began;
}

// An archive's stamps follow no order, so it has no use for counts.
[[gnu::noinline]] void add_streak(SensorTails& tails, SensorTails::Keys& keys, const Sheet& sheet,
                                  std::size_t number, bool live, Instant horizon) {
  const Streak streak = sheet[number];
  const Record last = streak[streak.count - 1];
  // Once one is the latest, each after it only takes its place.
  for (std::uint32_t i = live ? 0 : streak.count - 1; i < streak.count; ++i) {
    const Key key{streak.sensor, streak.session, streak.seqs[i]};
    const Stamp stamp{streak.stamp(i), streak.logical};
    const bool is_latest = std::tuple(stamp.instant, stamp.logical, key.session, key.seq) >
                           std::tuple(keys.stamp, keys.logical, keys.session, keys.seq);
    if (live) add_count(tails, keys, {key, stamp, stamp.instant}, is_latest, horizon);
    if (is_latest) return set_latest(keys, last);
  }
}

// All at once, since making room for one moves all those after it.
[[gnu::noinline]] void add_new_sensors(std::vector<SensorTails::Keys>& all, const Sheet& sheet) {
  const std::size_t known = all.size();
  for (std::size_t i = 0, place = 0; i < sheet.size(); ++i) {
    const SensorId sensor = sheet.sensor(i);
    if (i > 0 && sheet.sensor(i - 1) == sensor) continue;
    place = place_of(std::span(all).first(known), sensor, place + 1, &SensorTails::Keys::sensor);
    if (place == known || all[place].sensor != sensor) all.push_back({sensor});
  }
  std::ranges::inplace_merge(all, all.begin() + static_cast<std::ptrdiff_t>(known), {},
                             &SensorTails::Keys::sensor);
}

// A batch has few of many slow sensors, which do not fit the cache. Their ids have few gaps.
void prefetch_tails(const std::vector<SensorTails::Keys>& all, const StreakEnds& ends,
                    std::size_t guess) {
  const std::size_t first = place_of(all, ends.sensor(0), guess, &SensorTails::Keys::sensor);
  for (std::size_t i = 0; i < ends.size(); ++i) {
    const std::size_t likely = first + (raw(ends.sensor(i)) - raw(ends.sensor(0)));
    if (likely >= all.size()) return;
    __builtin_prefetch(&all[likely].sensor, 1);
    __builtin_prefetch(&all[likely].count_began, 1);
  }
}

FLATTENED void add_sheet(SensorTails& tails, const Sheet& sheet, bool live, Instant horizon) {
  std::vector<SensorTails::Keys>& all = tails.keys;
  std::size_t place = SIZE_MAX;
  for (StreakEnds ends(sheet); ends.next();) {
    if (all.size() > cached_sensors_max) prefetch_tails(all, ends, place + 1);
    for (std::size_t i = 0; i < ends.size(); ++i) {
      const Record last = ends.last(i);
      const SensorId sensor = last.key.sensor;
      place = place_of(all, sensor, place + 1, &SensorTails::Keys::sensor);
      // It is the least of the new ones, so it comes to lie just there.
      if (place == all.size() || all[place].sensor != sensor) add_new_sensors(all, sheet);
      SensorTails::Keys& keys = all[place];
      add_key(keys, last.key);
      const Key first{sensor, last.key.session, ends.first_seq(i)};
      if (carries_on_its_count(keys, first, ends.first_stamp(i))) [[likely]] {
        set_latest(keys, last);
      } else {
        add_streak(tails, keys, sheet, ends.number(i), live, horizon);
      }
    }
  }
}

// Many slow sensors first report over many batches, and room is made for them all at once.
Result<> add_new_sensors(std::vector<SensorTails::Keys>& all, std::span<const BatchRef> batches,
                         BatchReader& reader) {
  std::vector<SensorId> added;
  for (const BatchRef& batch : batches) {
    const auto view = TRY(reader.view(batch));
    for (const Sheet& sheet : view->sheets()) {
      for (std::size_t i = 0; i < sheet.size(); ++i) {
        if (find(all, sheet.sensor(i)) == nullptr) added.push_back(sheet.sensor(i));
      }
    }
  }
  std::ranges::sort(added);
  added.erase(std::unique(added.begin(), added.end()), added.end());
  const std::ptrdiff_t known = std::ssize(all);
  for (const SensorId sensor : added) all.push_back({sensor});
  std::ranges::inplace_merge(all, all.begin() + known, {}, &SensorTails::Keys::sensor);
  return {};
}

void add_rejected(std::vector<SensorTails::Keys>& all, const Records& records) {
  std::size_t guess = 0;
  for (std::size_t row = 0; row < records.size(); ++row) {
    const Key key{records.sensor[row], records.session[row], records.seq[row]};
    if (!is_amendment(key)) add_key(find_or_add(all, key.sensor, guess), key);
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

// An earlier release kept only their range.
void list_forgotten(SensorTails::Others& others) {
  const Counts& counts = others.counts;
  if (others.forgotten.ranges.empty() && counts.least_forgotten <= counts.greatest_forgotten)
    others.forgotten.ranges.push_back({counts.least_forgotten, counts.greatest_forgotten});
}

}  // namespace

void SensorTails::Others::add(const Count& count, Instant horizon) {
  list_forgotten(*this);
  const std::optional<Count> gone = counts.add(count);
  if (!gone) return;
  const std::uint32_t session = gone->greatest.session;
  // One of unknown age is from before counts were listed, as any lower session may be.
  const bool dated = gone->first != beginning_of_time;
  forgotten.add({dated ? session : 0, session, gone->first, gone->last.instant, dated}, horizon);
}

std::uint64_t SensorTails::count(StreamId stream) const {
  const auto found = std::ranges::find(progress, stream, &Progress::stream);
  return found == progress.end() ? 0 : found->count;
}

Result<> SensorTails::add(const std::vector<BatchRef>& batches, BatchReader& reader,
                          Instant horizon) {
  const std::size_t known = keys.size();
  bool made_room = false;
  for (const BatchRef& batch : batches) {
    if (keys.size() > std::max(known, cached_sensors_max) && batch.recent && !reader.may_block() &&
        !std::exchange(made_room, true))
      TRY(add_new_sensors(keys, std::span(&batch, batches.data() + batches.size()), reader));
    const bool live = batch.seal != beginning_of_time;
    const auto view = TRY(reader.view(batch));
    for (const Sheet& sheet : view->sheets()) add_sheet(*this, sheet, live, horizon);
    add_rejected(keys, view->rest().rejected);
    add_notes(notes, view->rest().notes, batch.seal);
    const auto found = std::ranges::find(progress, batch.stream, &Progress::stream);
    (found == progress.end() ? progress.emplace_back() : *found) = {batch.stream, batch.number};
  }
  return {};
}

void SensorTails::cut_back(Instant at, std::vector<Key> left_out, const Records& picture) {
  std::ranges::sort(left_out);
  std::size_t guess = 0;
  for (Keys& each : keys) {
    if (each.stamp <= at) continue;
    Others all = all_of(each.sensor);
    end_counts(all.counts, each.sensor, at, left_out);
    each.stamp = beginning_of_time;
    const auto row = std::ranges::lower_bound(picture.sensor, each.sensor);
    if (row != picture.sensor.end() && *row == each.sensor) {
      set_latest(each, picture[row - picture.sensor.begin()]);
      const Count* count = all.counts.find(each.count().greatest);
      each.count_began = count != nullptr ? count->first : beginning_of_time;
    }
    find_or_add(others, each.sensor, guess) = std::move(all);
  }
  progress.clear();
}

std::optional<SensorTail> SensorTails::tail(SensorId sensor) const {
  const Keys* known = find(keys, sensor);
  const Notes* noted = find(notes, sensor);
  if (known == nullptr && noted == nullptr) return {};
  SensorTail tail{sensor};
  if (known != nullptr) {
    tail.last_key = Key{sensor, known->last_session, known->last_seq};
    tail.last_of_session_0 = known->last_session > 0 ? known->last_of_session_0 : known->last_seq;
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
  if (const Others* more = find(others, sensor)) tail.counts = more->counts;
  return tail;
}

SensorTails::Others SensorTails::all_of(SensorId sensor) const {
  const Keys* known = find(keys, sensor);
  const Others* more = find(others, sensor);
  Others all = more != nullptr ? *more : Others{sensor};
  list_forgotten(all);
  if (known != nullptr && known->stamp != beginning_of_time)
    all.add(known->count(), beginning_of_time);
  return all;
}

}  // namespace freezeframe::storage
