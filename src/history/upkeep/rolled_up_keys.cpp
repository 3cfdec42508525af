#include "history/upkeep/rolled_up_keys.h"

#include <algorithm>

#include "base/check.h"
#include "history/blocks/column.h"
#include "history/upkeep/rollup_file.h"

namespace freezeframe::storage {
namespace {

constexpr SensorId spans_band{UINT32_MAX};

// For each sensor. Each count has one, so that a new count's keys are not taken for an old one's.
constexpr std::size_t spans_max = 8;

tl::unexpected<Error> malformed() {
  return fail(ErrorCode::damaged, "the keys of a rollup are malformed");
}

// Evenly spaced keys of one session: times that serve as keys are often so.
struct Steps {
  std::uint32_t session = 0;
  std::uint64_t step = 0;  // From the key before, or from zero in a new session.
  std::uint64_t count = 0;
};

std::vector<Steps> steps_of(const KeyRuns& sorted) {
  std::vector<Steps> all;
  const auto add = [&](const Steps& more) {
    if (all.empty() || all.back().session != more.session || all.back().step != more.step)
      return all.push_back(more);
    all.back().count += more.count;
  };
  Key last;
  for (const KeyRun& run : sorted) {
    const std::uint32_t session = run.first.session;
    add({session, run.first.seq - (session == last.session ? last.seq : 0), 1});
    if (run.count > 1) add({session, 1, run.count - 1});
    last = run.last();
  }
  return all;
}

Result<std::vector<KeySpan>> read_spans(TreeFile& file) {
  const ByteSpan band = TRY(read_band(file, spans_band));
  if (band.empty()) return {};
  Result<std::vector<KeySpan>> spans = deserialize<std::vector<KeySpan>>(band);
  if (!spans || !std::ranges::is_sorted(*spans, {}, &KeySpan::least)) return malformed();
  return spans;
}

}  // namespace

void KeyBands::put_band(TreeFileWriter& leaf, KeyRuns keys) {
  if (keys.empty()) return;
  std::ranges::sort(keys, {}, &KeyRun::first);
  std::array<std::uint8_t, 3 * varint_size_max> bytes{};
  std::uint32_t session = 0;
  for (const Steps& steps : steps_of(keys)) {
    std::uint8_t* end = bytes.data();
    for (const std::uint64_t number :
         {std::uint64_t{steps.session - std::exchange(session, steps.session)}, steps.step,
          steps.count})
      end = put_varint(end, number);
    leaf.bytes().insert(leaf.bytes().end(), bytes.data(), end);
  }
  leaf.contents.bands.push_back(band_of(keys.front().first.sensor, LateBand::keys));
  leaf.end_part();
  for (const KeyRun& run : keys) {
    if (&run == &keys.front() || run.first.session != spans_.back().least.session)
      spans_.push_back({run.first});
    spans_.back().greatest = run.last();
  }
}

Result<> KeyBands::cover(TreeFile& child) {
  std::ranges::copy(TRY(read_spans(child)), std::back_inserter(spans_));
  return {};
}

void KeyBands::put_spans(TreeFileWriter& file) {
  if (spans_.empty()) return;
  std::ranges::sort(spans_, {}, &KeySpan::least);
  std::vector<KeySpan> joined;
  std::size_t of_sensor = 0;
  for (const KeySpan& span : spans_) {
    if (joined.empty() || joined.back().least.sensor != span.least.sensor) of_sensor = 0;
    if (of_sensor == spans_max ||
        (of_sensor > 0 && joined.back().greatest.session >= span.least.session)) {
      joined.back().greatest = std::max(joined.back().greatest, span.greatest);
    } else {
      joined.push_back(span);
      ++of_sensor;
    }
  }
  codec::Writer(file.bytes()).put(joined);
  file.contents.bands.push_back(spans_band);
  file.end_part();
}

Result<std::vector<Key>> find_in_band(ByteSpan band, std::span<const Key> keys) {
  std::vector<Key> found;
  Key last{keys.empty() ? SensorId{} : keys.front().sensor};
  for (codec::Reader in(band); !in.at_end() && !keys.empty();) {
    if (const auto later = static_cast<std::uint32_t>(next_varint(in)); later > 0)
      last = {last.sensor, last.session + later, 0};
    const std::uint64_t step = next_varint(in);
    const std::uint64_t count = next_varint(in);
    if (!in.ok()) return malformed();
    const Key first{last.sensor, last.session, last.seq + step};
    last.seq += step * count;
    for (; !keys.empty() && keys.front() <= last; keys = keys.subspan(1)) {
      const Key& key = keys.front();
      if (key >= first && (step == 0 || (key.seq - first.seq) % step == 0)) found.push_back(key);
    }
  }
  return found;
}

Result<std::vector<std::uint32_t>> RolledUpKeys::without_repeats(
    const LateEntries& entries, std::span<const std::uint32_t> rows) {
  std::vector<Key> keys;
  keys.reserve(rows.size());
  for (const std::uint32_t row : rows) keys.push_back(entries.records[row].key);
  std::ranges::sort(keys);
  std::vector<Key> found;
  for (const FileRef& root : tree_.base().rollups.roots) TRY(find(root, keys, found));
  std::ranges::sort(found);
  std::vector<std::uint32_t> firsts;
  std::ranges::copy_if(rows, std::back_inserter(firsts), [&](std::uint32_t row) {
    return !std::ranges::binary_search(found, entries.records[row].key);
  });
  if (firsts.size() < rows.size()) RARE_PATH("late: a repeat has outlived its first entry");
  return firsts;
}

Result<> RolledUpKeys::find(const FileRef& ref, std::span<const Key> keys,
                            std::vector<Key>& found) {
  if (keys.empty() || !tree_.base().keeps(ref)) return {};
  if (!known_.contains(ref.name)) {
    TRY(tree_.open(ref, [&](TreeFile& file) -> Result<> {
      std::vector<KeySpan> spans = TRY(read_spans(file));
      known_[ref.name] = {std::move(spans), file.contents().children};
      return {};
    }));
  }
  const auto& [spans, children] = known_.at(ref.name);
  std::vector<Key> within;
  for (auto span = std::ranges::lower_bound(spans, keys.front(), {}, &KeySpan::greatest);
       span != spans.end() && span->least <= keys.back(); ++span) {
    const auto first = std::ranges::lower_bound(keys, span->least);
    within.insert(within.end(), first, std::upper_bound(first, keys.end(), span->greatest));
  }
  for (const FileRef& child : children) TRY(find(child, within, found));
  if (within.empty() || ref.has_children()) return {};
  return tree_.open(ref, [&](TreeFile& leaf) -> Result<> {
    for (auto first = within.begin(); first != within.end();) {
      const SensorId sensor = first->sensor;
      const auto end = std::ranges::upper_bound(within, sensor, {}, &Key::sensor);
      const ByteSpan band = TRY(read_band(leaf, band_of(sensor, LateBand::keys)));
      std::ranges::copy(TRY(find_in_band(band, {std::exchange(first, end), end})),
                        std::back_inserter(found));
    }
    return {};
  });
}

}  // namespace freezeframe::storage
